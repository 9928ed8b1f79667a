# K27: a flood that fills the memory starves every other sender

State: partly fixed

**Found by** the fault scenario `swamped`, and repeated by an independent tester (a model), on overload.

**How it showed.** An ordinary client was refused for 30 to 46 s, about as long as another's flood lasted.

**Cause.** Tokens have shares of [the admission window](../admission.md), but not of `memory`: a node that is over it refuses everybody. Also, what a handler
holds before it answers is outside [the budget for clients](../client-budget.md).

**Fix** (`service/src/admission/ration.rs`). Each gateway sums what each token has offered in about 10 s. The tokens that offer least, up to 1,000 fixes a second together, are *light*. Their fixes go to the leaders in a call
of their own, from cluster version 2, and neither end refuses them for memory. A full disk still does. A cluster without tokens has no light ones. The sums were first of guesses: see [F211](F211-light-token-judged-by-guess.md).

**Test.** `a_light_token_is_served_while_memory_is_full_and_a_flood_is_not` in `node/tests/simulation/full.rs`.

**Cost.** A gateway with both light and other tokens makes up to twice the calls. A full node still takes about 3,000 fixes a second. That is 9 MiB of known vehicles' fixes, or about 120 MiB if each has a new ID.

**Second fix.** That still refused a token that sent more, and a light token's new vehicles. Leaders now [reserve memory by token](../reservation.md), and the ration is up to a quarter of what a gateway is offered. That entry lists what remains.
The test is `a_flood_is_refused_before_memory_is_full_and_costs_another_token_nothing`.

**Third fix.** A new leader had no ledger, so for two minutes it took a large steady token for a flood. Every 2 s, a leader now gives its fellows the accounts of each shard's 32 largest tokens, with its answer to `AskRoom`.
That costs up to 4 kB a shard. `a_new_leader_tells_a_large_steady_token_from_a_flood` was seen to fail without it, at the first failover.
The last 2 s are missing from the copy, so a token that only just fits can still be refused.

**Expected failure.** `open_k27_a_steady_token_that_is_alone_on_its_gateway_is_spared`, in `service/src/admission/tests.rs`. It shows that such a token is not light, and has no flood.

**Script.** `tests/known-bugs/stress/K27-flood-starves-other-tokens.py` floods a node of 256 MiB with one token, beside 8,000 fixes a second of another. **It fails again,** after 16 s, twice on `3bd1bf76` and three times on later builds.
We infer this cause from the arithmetic alone. A shard takes any token's fixes up to 20 for each vehicle, and that comes before what is promised to others. The flood's own 250,000 vehicles thus give it 5.0 million of 5.7,
and the other token is new and will need 1.1. To let promises come first would mend that, but could refuse the largest fleet while several send backlogs.
