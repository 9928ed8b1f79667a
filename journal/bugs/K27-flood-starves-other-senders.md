# K27: a flood that fills the memory starves every other sender

State: open

**Found by** the fault scenario `swamped`, and repeated by an independent tester (a model), on overload.

**How it showed.** An ordinary client was refused for 30 to 46 s, about as long as another's flood lasted.

**Cause.** Tokens have shares of [the admission window](../admission.md), but not of `memory`: a node that is over it refuses everybody. Also, what a handler
holds before it answers is outside [the budget for clients](../client-budget.md).

**Fix.** None has been tried, for lack of time. The limit of [F50](F50-large-fleet-passes-memory.md) bounds a flood of new vehicles, but not one of fixes.

**Expected failure.** `tests/known-bugs/stress/K27-flood-starves-other-tokens.py` floods a node of 256 MiB with one token. Within 16 s, a single tracker with
another token had been refused for 10 s on end. The handlers' memory has no test.
