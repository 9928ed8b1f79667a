# K22: a carrier's backlog makes timely fixes late

State: partly fixed

**Found by** [the final check of 0.4.0](../final-check.md), and repeated by an independent tester (a model), on overload.

**How it showed.** At 2 million vehicles on three 2-core machines, 91% of the fleet was silent for 35 s and then sent its backlog in 4 s.
865,582 fixes that were sent in time ended as `late`, and batches waited for up to 29 s. On slowed nodes, the tester saw one batch wait 68 s while
fresh fixes waited 9.3 s at most. So old batches starve, and the cluster does not stand still.

**Cause.** The backlog arrives faster than it can be saved, and four things then decide which fixes wait.

- **Unread requests are a lottery.** They are [read newest first](../admission.md), and have no known close. In a model of ten gateways with patient senders, 645 of 14,400 requests
  were late, though the shard had time for all. So the order is a cause.
- **The order among parsed requests says little.** It goes by a request's first close. But a tenth of the trackers deliver up to 45 s late, so nearly every large request has a fix of the next slice to close.
- **Repeats take more of the cluster than the backlog.** The recorder sends a further copy of whatever has waited 0.5 s. In 80 s at 800,000 vehicles it was answered `saved` 12.1 million times, for about 7.5 million fixes.
  The backlog was 3.2 million.
- **Our own sender kept most of a backlog to itself.** After 429s it has as few as 8 requests under way, and the rest waited first in, first out. A carrier sends its oldest fixes last, so no order on the nodes could reach them.

**Fix, for `send --now`, `sim` and `bench`** (`client/src/send/backlog.rs`). Batches that must wait pool their fixes, by the second of their time. Each takes as many back when it can be sent at once, the oldest first.
So only the first requests have fixes near their close, and the nodes' own order means something again. Only one waiting batch at a time queues for the link, so repeats go ahead of the backlog.
A batch that need not wait is sent as it is. Each fix keeps the time when it was due, so `bench` measures the same waits.

The script below ran four times with both builds side by side, on two cores that they swapped each time. The nodes' code was the same. Other work shared those cores, which explains the spread.

| run | timely fixes late: before | after | p99 of acknowledgements: before | after |
|---|---|---|---|---|
| 1 | 4,099 | 401 | 11.5 s | 17.4 s |
| 2 | 447,539 | 1,150 | 19.3 s | 15.3 s |
| 3 | 59,226 | 5,863 | 16.8 s | 20.8 s |
| 4 | 595,232 | 876 | 23.3 s | 14.8 s |

It also helps where the link is the limit. `sim` at 90 kB/s had 53 late fixes in place of 1,500 after an outage of 35 s, and 124 in place of 3,530 on a link that was too slow for it. Those are one pair of runs each.

**Tests.** `a_backlog_is_sent_oldest_first_and_each_fix_counts_for_its_own_batch`, in `client/tests/sending.rs`, and `each_fix_is_counted_once_under_the_time_when_it_was_due`, in `parcel.rs`.

**Cost.** Fresh fixes wait behind the whole backlog, since they have the most time left. A pooled batch is given up on 60 s after the last of its fixes was due, so the others may be retried for longer.
Figures of `bench` for a backlog are now those of a sender that orders it, and not comparable with earlier ones.

**What is left.** Late fixes are now [kept](../late-positions.md), so they are missing from the events, but not from history. Nothing has changed for other senders: a carrier's own, a plain `send` and the bridge. And a fix with a second or two left can still lose the lottery.

**At the target's load it no longer shows.** With 8M vehicles, the kill in the backlog and a sender that [keeps no order](../beyond-capacity.md#a-backlog-in-no-special-order), no fix was late that had a second to spare, in three runs.
1,300 to 1,900 were that had less. The lottery itself is unchanged, and the steeper backlog above was not run again.

**Tried, and failed: a last look.** [The patch](../experiments/last-look.patch) sends the fixes within 10 s of their close ahead of the rest of their request. And it reads a request that is about to be refused,
to save those fixes, at up to four times the shards' pace. In the model, 215 requests were late in place of 645. On real nodes it was worse in all three pairs of runs.

| sender, to three nodes on one core with 800,000 vehicles | timely fixes late: before | with the patch | `saved` answers: before | with the patch |
|---|---|---|---|---|
| the recorder, 100 s | 9,329 | about 190,000 | 14.6 million | 16.0 million |
| the recorder, 80 s, both at the same place in a slice | 6,951 | 33,343 | 12.1 million | 14.6 million |
| `bench` | 29,212 | 335,149 | | |

The machine had a load of 70 to 200 on 32 cores and the nodes' core was not theirs alone, so the sizes mean little. But the recorder's case has a reason: the lottery also throws away most copies of a request,
and a last look saves every one of them. We did not find the reason for `bench`, which hardly repeats. Sending the pressing fixes ahead was not measured by itself.

Reading the oldest first had failed earlier, since the queue then did not drain after an overload.

**Tried, and failed: repeats without an entry.** With [this patch](../experiments/repeats-without-an-entry.patch), a leader looks each fix up in its state, and leaves those that it has out of the log.
The recorder ran for 70 s against both builds side by side, on shared cores. In two pairs, 497,486 and 233,684 timely fixes were late without the patch, and 515,921 and 1,201,065 with it.
Two earlier pairs, whose totals we did not keep, lost hundreds of thousands on both sides. We infer that the entry is too small a part of a repeat's cost: it is still parsed, admitted and sent to the leader, and now every fix is looked up twice.

**Left to try.** That patch together with a last look.

**Expected failure.** `open_k22_a_backlog_for_which_the_shard_has_time_makes_no_fix_late` shows the lottery, in the model of ten gateways. `tests/known-bugs/stress/K22-backlog-makes-fixes-late.py` puts 800,000 vehicles on three nodes that share one core. On a quiet machine 4,701 timely fixes ended as `late`, and none
without the outage. With 333,000 vehicles only one did. So it depends on the core's speed, and it does not show the starving of single batches.
