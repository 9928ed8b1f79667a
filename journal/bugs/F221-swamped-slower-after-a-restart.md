# F221: in a flood on a shared core, alerts come late after the coordinator restarts

State: open. The fix of `260ebc48` was undone: with it, `slow-loss` twice stalled ingest for over 3 s, against 1.2 s without. Its code is in [a patch](../experiments/slack-and-intake.patch).

**Found by** the developers (models), in the fault scenario `swamped`.

**How it showed.** The slowest alert of each run, on a machine at a load of 80 to 170. The scenario passed its other checks each time. Seed 1 cuts the coordinator's power once.

| seed | `ba14cf0` | `65ff905`, or that with the fixes of F211 and F212 |
|---|---|---|
| 1 | 5.1, 5.2, 6.6 s | 13.5, 13.9, 9.6 s |
| 2 | 9.6 s | 4.3 s |
| 3 | 7.7 s | 10.0 s |

An earlier run of the newer code gave 14.2 s. So seed 1 points to a regression, and the other seeds do not. The flood's rate is measured anew in each run, and varied twofold.

**It is no regression.** The fix of [F51](F51-returning-node-passes-memory.md) makes a node catch up more slowly, and was the first suspect. So we ran `convoy-faults run swamped --timed` on a 32-core AMD EPYC
with no other work: the two commits in turn, four times each, with seeds 1 to 3 side by side on eight cores each. All 24 runs passed.

| | `ba14cf0` | `8444273` |
|---|---|---|
| slowest alert, seed 1 | 5.4, 5.8, 4.1, 2.8 s | 2.5, 3.9, 4.2, 2.0 s |
| seed 2 | 4.1, 5.0, 3.5, 3.2 s | 4.5, 3.3, 4.0, 2.2 s |
| seed 3 | 5.5, 5.7, 2.6, 7.0 s | 3.6, 5.4, 6.0, 3.7 s |
| recovery after the flood: median, and range | 7.5 s, 3.4 to 20.4 s | 10.6 s, 6.3 to 20.1 s |

Alerts are no later. Recovery takes about 3 s longer, which may be F51's cost. Each commit ran its own fault runner, whose loads differ a little.

**Cause.** Inferred, not traced: the three nodes' one core was shared with other programs. In both runs over 10 s, the late slice closed just after a node had come back, and the coordinator logged a stage that took too long.
That is the [known fault](../../docs/guarantees.md#known-fault) of cores that are not the node's own. [Two causes](refusals-starve-on-a-slow-core.md) were later found and removed.

**Expected failure.** `open_f221_a_flood_of_slow_shards_leaves_no_queue_for_a_seal_to_wait_behind` shows one cause. Its bar was half of the first flood's saved fixes. With [alerts first](../alerts-first.md) it passed that narrowly on one build, and gave 39% on a later one, so the bar is now the goal of nine tenths. The late alerts themselves show only now and then, in `convoy-faults run swamped --timed`.

## Slices queued behind the flood

This is also T1. On idle cores, `swamped` had alerts after 12.5 and 9.3 s, and `burst` after 10.0 s.

**Cause.** A slice's jobs shared one queue with the storing of followers' fixes and with checkpoints. Those threads had a niceness of 5, and got about a tenth of the core.
With the two apart, detection used at most 6% of the core during the flood. Storing also holds a shard's lock, so starved followers fell behind, and a source saw the seal 3 s late.
Besides, a gateway that gave up on a slow shard sent it more, while the earlier entries stayed in front of the seal.

**Fix.** Storing and checkpoints have threads of their own, `Env::filing`. Neither they nor detection give way to ingest.
A leader takes no fixes while many have waited for 1 s (`ingest/intake.rs`). A late slice's survey waits longer.

The slowest alert of each run, in seconds, with seed 1. Runs in brackets were ended before their checks, and their times are from the coordinator's log.

| niceness of filing and detection | `swamped` | `burst` | `overload` |
|---|---|---|---|
| one queue, 5 | **12.5**, 9.3 | **10.0** | |
| 5 and 5 | (5.4) | (5.3) | |
| 5 and 0 | (4.9) | | |
| 0 and 5 | (**10.4**) | | |
| **0 and 0** | (4.1, 1.8, 2.9, 2.2, 1.3, 1.0, 4.3), **14.4** | (2.7, 1.2, 1.6), 5.3 | (5.1, 3.9) |

No fault struck in the runs of 2.9, 1.3 and 1.0 s. The two whole runs recovered in 12.6 and 11.8 s, against 7.7, 9.2 and 16.1 s before.

**The run of 14.4 s is unexplained.** Two shards took over 3 s to commit a slice's outcome and its advance. `burst` ran beside it and had its worst slice at the same time, and builds shared the disk.
Four more runs, beside a probe of the disk, showed neither the delay nor a slow fsync. So the runner still judges these three scenarios by time only with `--timed` (X1).
A lead: when a published slice's commit fails, the whole slice is run again, and ingest does not pause until the next slice is overdue.

**Test.** `a_flood_of_slow_shards_leaves_no_queue_for_a_seal_to_wait_behind` was seen to fail: without the bound, its second 8 s saved 10,200 fixes, and with it 172,600.
`a_checkpoint_takes_no_thread_that_a_slice_needs` was not run without the fix. Only the scenarios cover the priorities.

**Cost.** One more thread for each core. Acknowledgements now share the processors equally with a slice. That was not measured at the full load.

## The patch, taken apart

Its parts for floods were run without the slack and the change to `net`. Each run had three cores for its nodes and its load, while builds used the others.
The figures are the slowest alert and the slowest recovery, in seconds, for seeds 1 and 2. Their limits are 10 and 30.

| build | `swamped`: alert | recovery | `burst`: alert | recovery |
|---|---|---|---|---|
| unchanged | 6.7, 7.0 | 4.3, 4.7 | 7.0, 4.3 | 4.2, 14.6 |
| threads for filing, and no niceness | **15.9**, 6.2 | **39.7**, 5.9 | 3.3, 4.2 | 8.7, 9.0 |
| and the bounded intake | 5.3, 5.6 | 22.7, 19.2 | 2.0 | 13.1 |

With seed 3, the last gave 5.9 and 5.6 in `swamped`. So alerts gain a second or two there, and recovery loses most of its margin. Nothing was kept.
The bounded intake alone, on a later build and a busier machine, gave alerts after **14.1 and 22.9 s** in `swamped`. No run without it was made beside those.
