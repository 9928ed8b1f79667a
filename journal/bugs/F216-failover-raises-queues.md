# F216: a failover raises queues that triage had excused

State: fixed

**Found by** an independent tester (a model), with the script `clientfix2/restart-raises-queues.py`. It was a regression from the fix of [K18](K18-limits-drop-alerts.md), and was never released.

**How it showed.** Of 24 queues with bystanders, three that ended just after the coordinator was killed were sent as gatherings.

**Cause.** A successor knew only the birth of the oldest group that still waited. It took every later one that ended for unjudged, and what is stored does not show single bystanders.

**Fix.** The handover lists the standing groups that have never been excused, as it does the ended ones that wait. Past 2,000, the birth of the first that is not listed stands for the rest. The test then showed a second, older way to the same alert: a successor's first look raised a queue whose bystanders had just driven off. A group that the predecessor had excused must now be alone for `duration_ms`, as it would have had to without the failover.

**Test.** `a_successor_does_not_raise_a_queue_that_was_excused_while_an_older_group_waited`, in `triage/tests.rs`.

**Cost.** About 20 bytes for each such group, in the record that is written after every slice. While more than 2,000 wait, a failover can still raise a younger queue.
