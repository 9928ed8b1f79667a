# K25: a very large slice reaches readers after more than 10 s

State: open

**Found by** the developers (models), in [runs with large slices](../large-slices.md) and [under overload](../fault-results-0.3.0.md#under-overload).

**How it showed.** A slice of a million events, or one in which 2 million parked vehicles with IDs of 128 bytes form groups, reached readers 13 to 17 s after its close.

**Cause.** A slice is published whole, and a reader gets all of it through one node. An attempt also gives a stage 80 s at most, so one that needs
longer may never finish. That last case is reasoned, and has no test.

**Fix.** None has been tried, for lack of time.

**Expected failure.** `tests/known-bugs/stress/K25-large-slice-is-late.py` puts those 2 million vehicles in one group. A reader had it after 10.8 s, on a busy machine, against 0.2 s
for a slice with no group. That is a narrow margin, and a quiet machine may not show it. In yards of five, 400,000 groups took only 6.1 s. A million events have no script.
