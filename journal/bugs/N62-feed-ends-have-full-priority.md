# N62: the feed's ends have twice the priority that webhooks and the board give

State: open

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** `guard.ended` has 40 in the feed, and 20 elsewhere.

**Cause.** `triage/src/lines.rs` does not halve it.

**Fix.** None has been tried. Lines are written when they are read, so halving there would change slices that are already published.
The writer must be told each slice's cluster version, and whether a group's alert has ended or only lapsed.

**Test.** `open_N62_an_end_in_the_feed_has_half_the_priority`, in `triage/tests/corpus/alarms.rs`, is expected to fail.
