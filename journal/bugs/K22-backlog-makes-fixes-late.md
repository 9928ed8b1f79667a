# K22: a carrier's backlog makes timely fixes late

State: open

**Found by** [the final check of 0.4.0](../final-check.md), and repeated by an independent tester (a model), on overload.

**How it showed.** At 2 million vehicles on three 2-core machines, 91% of the fleet was silent for 35 s and then sent its backlog in 4 s.
865,582 fixes that were sent in time ended as `late`, and batches waited for up to 29 s. On slowed nodes, the tester saw one batch wait 68 s while
fresh fixes waited 9.3 s at most. So old batches starve, and the cluster does not stand still.

**Cause.** The backlog arrives faster than it can be saved, and its oldest fixes are nearest to their close. Unread requests are
[read newest first](../admission.md), and senders repeat a request that is still waiting. Those two are likely to add to it, but were not isolated.

**Fix.** None has been tried, for lack of time. Reading the oldest first had failed earlier, since the queue then did not drain after an overload.

**Expected failure.** `tests/known-bugs/stress/K22-backlog-makes-fixes-late.py` puts 800,000 vehicles on three nodes that share one core. 4,701 timely fixes ended as `late`, and none
without the outage. With 333,000 vehicles only one did. So it depends on the core's speed, and it does not show the starving of single batches.
