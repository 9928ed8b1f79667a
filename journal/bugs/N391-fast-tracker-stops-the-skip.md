# N391: one tracker with a fast clock stops the skip past a backlog

State: partly fixed

**Found by** an independent tester (a model), after the fix of H12.

**How it showed.** One of 500 trackers in a backlog of 600,000 records was an hour ahead. The bridge never skipped, and none of 540 new positions was saved by its close.
With a single such record it skipped, but past 420 of the new positions too.

**Cause.** The bridge took itself to be amid old records only if the newest of a poll was old. It then skipped to the partition's very end.

**Fix** (`bridge/src/kafka/backlog.rs`). It is enough that most of the poll are old. The skip leaves the last 10,000 records, which are one poll, to the group's reader.

**Test.** `nor_does_a_fast_tracker_that_is_in_every_poll` and `a_record_from_a_fast_clock_does_not_stop_the_skip_past_a_backlog`, both seen to fail.

**Cost.** Up to one poll of old records goes ahead of the new ones. With such a tracker, a backlog of under 20,000 is read in order.

**What stays.** A partition that has over 10,000 timely records at the skip has the earlier ones read on the side, and they may be late: `open_n391_*`. They are still kept.
Kafka's index cannot find their start. A search by fetches would stop the reader for many polls on a narrow link, and reading a gap from its end would change what may be committed. Neither was built.
