# N460: after a loss of disks, the Kafka alerts topic never ends some convoys

State: fixed by [the reset in the feed](../reset-in-the-feed.md). What follows is from before that.

**Found by** an independent tester (a model).

**How it showed.** After `trust-disk` on a stale control log, four convoys stayed open in the topic. A webhook got `groups.restarted`, and had none open.

**Cause.** `bridge/src/kafka/alerts.rs` writes a page's events, and ignores its `groups_restarted`.

**Fix.** None has been tried. Release 0.6.0 promises that each record is an event of the feed, keyed by its `id` and identified by `slice` and `index`. A notice is none of these, and would have to reach every partition.
An end for each group would suit such consumers, but a bridge keeps no list of the open ones.

**Test.** `tests/known-bugs/open/N460-*.py`.
