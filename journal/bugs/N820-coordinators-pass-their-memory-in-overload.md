# N820: coordinators pass their memory in `overload`

State: open. It was seen once, and the cause is not known.

**Steps.** `convoy-faults run overload`, seed 1, on three cores of a machine whose load was 80 to 140.
The build was `f9f2e976` with [a rule for the allocator](../experiments/give-back-the-excess.patch) that was then left out, and a reserve of 520 bytes a vehicle.

**How it shows.** The scenario passed: it saw 498 MiB at most, and was only slow to recover, in 33.5 s of the 30 allowed.
But near its end, after ten minutes of exports, `VmHWM` of the three nodes that had coordinated was 677, 795 and 680 MiB. Their `memory` is 512 MiB, and the manual allows 768. The other nine stayed under 445.
The control log's lead changed hands over twenty times, mostly while no node called itself slow, and most often after the flood, while the exports ran.

**Not known:** whether it needs that rule or the busy machine. No other build ran beside it. [An earlier rule](../beyond-capacity.md) had a like effect on the lead, at 529 MiB.
Only nodes that had coordinated grew, which points to triage beginning anew on a flood of two million vehicles. It may also be [N630](N630-memory-passes-its-limit-after-a-flood.md). [The heap sampler](../resident-bytes.md) would tell.

`db858c1e`, which lacks that rule, passed the scenario on cores of its own, at 536 MiB and with a recovery of 5.7 s. Its peaks during the exports were not read.

**A like chain of handovers showed at [1.5 times a cluster's fleet](../beyond-capacity.md#figures-at-half-the-size),** on cores of its own and without that rule. Once groups formed, a node passed its `memory`, and the control log's lead moved five times in half a minute.
A node over its limit hands its leads on. We infer that triage, which begins anew with that lead, then takes the heir over its own. That rule is unchanged. With a sleeper's row reserved for each vehicle and no rows for refused ones, the lead stayed put in two runs.
