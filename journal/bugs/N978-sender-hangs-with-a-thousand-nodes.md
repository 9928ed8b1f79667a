# N978: a sender with streams to a thousand nodes hangs

State: fixed

**Found** by a developer (a model), while measuring for [K26](K26-many-nodes-on-few-machines.md). It came with [dealing](../senders-deal.md), so no release had it.

**Steps.** `scripts/bench-large.py CONVOY --vehicles 8000000`, at `dd199e02`.

**How it showed.** In 3 of 3 runs, `convoy bench` saved 0.3 to 0.6 million fixes and then printed nothing more, while the nodes were idle. `send`, `sim` and the bridges have the same sender.

**Cause.** To learn whether a lane was left to another connection, the sender searched all connections. Each connection asked that about each waiting part, or each lane, for each frame, under the outbox's lock.
Dealing begins once 1,300 rows a lane have gathered, so one slow poll set it off, and each poll then left more for the next. In the test below, that search took 90% of the processor's time.

**Fix.** Three changes, each on top of the last. The figures are the test's: 100,000 rows in batches of 100, with 50 leaders among 1,000 streams, and no I/O.
They are the best of three by the clock, on cores so busy that it ran several times faster than the processor's time. Each figure is one such run.

| change | dealt, s | `--any-node`, s |
|---|---|---|
| before | 17.0; 15.7 | 0.24; 0.46 |
| Each lane's leaders are found once a poll, and parts wait by lane. | 0.68; 0.85; 0.49 | 0.57; 0.57; 0.57 |
| Overtaken frames are looked for once a poll. Each confirmation had walked all connections twice, as in 0.6.1. | 0.33; 0.39 | 0.10; 0.19 |
| Small batches are joined before they are dealt. Each had been cut into parts of two rows. | 0.41; 0.20 | 0.26; 0.14 |

The last change is lost in that noise. It shows in the processor's time for all of the test's sizes, which was 1.93, 1.45 and 1.09 s after the three changes, in one run each.
Before the fix, 50 streams took 0.53 s and 200 took 2.3 s.

The second change alters one decision: of the frames that were confirmed since the last poll, only the one that set out last can overtake. A frame whose answer is already at hand is no longer sent again.

**What remains.** A poll still visits every connection, and every connection looks at every lane. Polls become fewer as they become longer, so that does not feed on itself.

**Tests.** In `client/src/send/outbox/tests.rs`, and both failed before: `dealing_among_a_thousand_nodes_costs_little_more_than_sending_to_any` and `frames_are_judged_overtaken_only_after_all_answers_at_hand`.

## On real nodes

**The run that hung has not been repeated with the fix.** These were made instead, on a machine that other work kept busy, one run each.

With 200 nodes on eight cores, `convoy send --batch 100` of 750,000 fixes ended both before and after the fix, with 1.8 and 2.2 s of processor time. The overloaded nodes set the pace, so that size does not show the bug.
With 1,000 nodes and 8 million vehicles on those cores, the generator and the nodes starved, which showed nothing.

The rest are `bench-large.py` with the code of `576efce3`, for K26. **None met the goal.**

| nodes; vehicles; cores | fault | result |
|---|---|---|
| 1,000; 2M; 13 | pause | The sender went on, and saved over 12 million fixes. But the nodes took 11.8 cores, over 50,000 fixes were late, and there was no coordinator when the first fault was due. The script ended there. The same run with a cut was then stopped at its start. |
| 240; 500,000; 6 | pause | No timely fix was late, and `verify` passed with 15,912 events. Before any fault, 7 of 14 alerts took 2.7 to 9.2 s. After the first, seven took under 1.3 s and the last 8.7 s. The nodes took 4.0 cores. |
| 240; 500,000; 7, beside the last | cut | There was no coordinator before any fault, and the script ended there. |
| 240; 500,000; 13, alone on them | cut | No timely fix was late, and `verify` was not run. Before any fault, alerts took at most 0.23 s, and at the machine's death 0.18 s. At the cut one took **2.39 s.** The nodes took 4.7 cores. |

The first three logged `peer is down` 17,000 to 44,000 times. Starved processors may explain the first. The last run points to that for the other two as well, but **it is not shown,** and their logs were not kept.
