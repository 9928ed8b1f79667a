# G9: a true convoy whose trackers jumped is muted for its whole life

State: fixed

**Found by** reading, as the price of N14's fix. An independent tester (a model) then showed how ordinary it is: after an underpass of 200 m, 20 of 20 convoys with 1 s trackers were suspect.

**How it showed.** The convoy was in the feed, but no webhook got it, and the board listed it as muted. A suspect gathering or crowd was not looked at.

**Cause.** Triage turned the mark into a mute, in three places: the ruling, the choice of groups to look at, and the board's own test.

**Fix.** All three are deleted. A suspect group is ranked like any other, with `suspect` as one more reason of no points.
A true convoy and a spoofed one can send the same fixes, so no rule separates them, and holding the alert would miss the 10 s.

**Tests.** `a_group_whose_trackers_jumped_is_raised_with_its_mark`, in `cli/tests/convoy_alerts.rs`. `a_suspect_convoy_is_sent_like_any_other` replaces `a_suspect_convoy_is_not_sent`, which asserted the bug.

**Cost.** N14's false alerts from spoofed positions reach dispatchers again, with the mark.
