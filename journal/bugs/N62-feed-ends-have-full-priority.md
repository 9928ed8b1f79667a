# N62: the feed's ends have twice the priority that webhooks and the board give

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** `guard.ended` has 40 in the feed, and 20 elsewhere.

**Cause.** `triage/src/lines.rs` does not halve it.

**Fix.** An entry records whether its alert has ended, and the feed halves by that. Entries of 0.6.0 read as not ended, so published slices do not change, and the writer needs no cluster version.

**Test.** `an_end_in_the_feed_has_half_the_priority`, in `triage/tests/corpus/alarms.rs`, which was the expected failure.

**Cost.** A byte for each entry.
