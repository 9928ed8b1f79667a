# N187: one wild fix hides a tail

State: partly fixed. What is left is [a measured rate](../rates-on-one-page.md), whose test has replaced the expected failure.

**Found by** an independent tester (a model), on the real program.

**How it showed.** With one fix of the truck 360 m off, 4 of 40 tails of five turns were raised. Release 0.6.0 raised all.

**Cause.** Since the fix of [N69](N69-tails-on-other-streets.md), any fix off the other's way cut their shared stretch, and the turns in the cut were lost.

**Fix.** Fixes that leave the other's way for under 8 s are dropped first, if no other does within 90 s. Those beyond the other's track do not count against that. Excusing both ends of both tracks was tried, and named 6 strangers in three towns, against none before.

**Test.** `one_wild_fix_neither_hides_a_tail_nor_makes_one`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** Each comparison fits the fixes twice. The towns' scores are in [the journal of tails](../tails-by-their-way.md).

**Still open.** With 30 s between fixes, a wild one can land where the other vehicle may have driven, or hide the first sighting. In the test that changes under a tenth of the verdicts on cars with five or three turns. `open_N187_*` shows it.

**Tried and failed.** [Dropping a fix that takes 1.3 times the speed of both vehicles](../experiments/N187-drop-rushed-fixes.patch) found 24 of 40 five-turn tails, against 37, and left the 3 false ones.
A fix 360 m off after 30 s needs only about 90 km/h, so a true detour gives the same fixes.
