# G8: a convoy that loses its links for one slice is reported twice

State: partly fixed. What is left is [a measured rate](../rates-on-one-page.md), whose test has replaced the expected failure.

**Found by** the project's own measurements. Independent testers (models) found the triggers N91 and N92.

**How it showed.** One slice without a link hid a group for 18, and it lingered for 8. So it ended, and started again under a new ID. A few fixes that were 150 m off did that.

**Cause.** A group needs a shared cluster in each of its last 18 slices. Cleaning cannot help, since it sees one vehicle.

**Fix.** From cluster version 4, the 8 slices count from the latest in which five members shared a cluster, up to 26 in all. So a true end comes no later than before.
The member's label travels with its candidate. The count shares the stored byte of `is_silent`, so earlier checkpoints and logs read as they did.

Two other rules were considered, and not built. Lingering for 30 slices delays every true end by 220 s. Sparing a group only while it is together needs no state, but one poor first judgement would end it.

On the six SUMO files, all true groups are still found, and as many on time or one more. Precision is within 0.001. Convoys' starts fall from 820 to 794, but the scorer's IDs a group are unchanged.

**Test.** `fixes_that_are_a_little_off_split_no_convoy`, in `detect/tests/wild_fixes.rs`, was an expected failure. Two stories in `detect/tests/events.rs` fix the bounds, and the reference has its own code for the rule.

**Cost.** `verify` needs 44 slices before its first, and not 26. So it begins three minutes later after an erasure or the upgrade, and has little to check under the shortest retention.

**What stays.** Wild fixes for 60 to 120 s can keep a member away for over 8 slices: 10 of 600 convoys, in `open_g8_wild_fixes_for_over_half_a_minute_split_no_convoy`. A second break before the group is found again also gives a new ID.

**Tried.** [An experiment](../experiments/linger-after-a-jump.patch) lets a group stay apart for twice as long if a member has jumped. That leaves 1 of the 600, and delays no other group's end.
It is unfinished: it lacks the reference's side and the gate by version. A group could then linger for 34 slices, so `verify` would need 620 s of fixes, which is more than the shortest retention keeps.
