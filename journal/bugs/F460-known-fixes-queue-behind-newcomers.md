# F460: in a full cluster, the bridge's repeats of known vehicles wait behind the newcomers

State: fixed

**Found by** a developer (a model), while looking for [F296](F296-newcomers-never-settle-in-the-bridge.md)'s three missing fixes.

**How it showed.** A full node got newcomers through the bridge, and 400 fixes of one known vehicle. The link to it broke for 1 s in every 7. With no breaks, none waited over 0.3 s.

| newcomers' fixes a second | before | with turns alone | now |
|---|---|---|---|
| 200 | none lost; waits up to 36 s | not run | none lost; up to 2.0 s |
| 2,000, in 4 messages | 12 `late` | none lost; up to 47 s | not run |
| 4,000, in 4 messages | 18 `late` | none lost; up to 48 s | none lost; up to 1.7 s |

So fixes were lost, though never in silence: each was recorded as `late`.

**Cause.** A row whose request had failed joined one queue with all that the cluster had put off. And F296's fix sorted that queue by time again and again, so only its oldest 2,500 rows or so were ever sent.

**Fix.** `bridge/src/deliver.rs`. Rows that the cluster has put off wait in a lane of their own. Taking the oldest leaves the others in their order, so each gets its turn.

**Tests.** `a_row_that_met_a_passing_fault_does_not_queue_behind_those_that_are_put_off` and `every_waiting_row_gets_its_turn_between_the_oldest`, in the same file.

**Cost.** Two more requests may be under way. A known vehicle's row that is itself put off, as while its slice is being closed, still queues with the newcomers.

**What we tried first.** Turns alone. As the table shows, a fix then came within seconds of being late.
