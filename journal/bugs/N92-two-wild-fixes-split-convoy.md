# N92: two wild fixes in a row give a convoy a second ID

State: fixed, for wild fixes that last up to 30 s. The rest is [G8](G8-short-break-gives-a-new-id.md).

**Found by** an independent tester (a model).

**How it showed.** Two fixes that were 1, 10 or 1,000 km off ended a convoy that would have outlasted their loss.

**Cause.** Cleaning dropped only lone fixes. Two make a leg, and the vehicle was placed on it.

**Fix.** `detect/src/track/cleaning.rs` first drops excursions: up to ten fixes beside a rough step, without which the track is smooth, and each of which stands out from it.
"Stands out" matters. Leaving out sound fixes also smooths a true jump or a hairpin, since the allowance grows with the time. But skipping `k` fixes after a jump of `D` leaves a bend
of `D/(k+2)`, and the last of them is only `D/(k+1)` off the new line. So each must be off by twice the bend, plus the radius.
The two older passes stay, after the new ones. They work where wild fixes come so often that nothing around one is smooth.

**Attempts.** The measure is 600 seeded convoys with trackers at 1 to 30 s, 0 to 45 s late, with noise, and a glitch of one to four fixes in any direction.
A convoy is *harmed* if it has one ID when those fixes are lost, and not when they are wild.

| rule | harmed, on the seeds used in tuning | on new seeds |
|---|---|---|
| 0.6.0 | | 260; 201 with a glitch of up to 30 s |
| excursions, the shortest first, anywhere in the view | 70 | |
| inner ones before those at an end | 16 | |
| and in a view of three, only the fix furthest from both others | 11 | 7; none with a glitch of up to 30 s |

The first failed because the first sound fix after three wild ones looks like an excursion at the view's end. The second failed for 30 s trackers, since any of three fixes is off the line of the other two.
Once the test's glitches were cut to 30 s, one more convoy failed: of four fixes, the two sound ones before a wild last one passed for an excursion. So two fixes between just two others need a rough step at both ends.
Asking that of a single fix too brought N91 back for a 27 s tracker. With this and [N149's fix](N149-two-stale-fixes-split-convoy.md), 9 of 600 are harmed on a third set of seeds, and none with a glitch of up to 30 s.
What is left fills over a third of a late tracker's view, at its end. Until later fixes come, that is the same as a true jump.

On the six SUMO files, every score is the same as before.

**The upgrade.** A shard works out its groups' places as it applies an outcome, so the rule of cleaning is part of the replicated state. The entry that moves a shard on to a slice
names the rule, by the slice's cluster version, and the snapshot's version keeps it. An entry or snapshot of 0.6.0 means the old rule.
A field in the settings was rejected, since released clients refuse unknown ones in the status. So was asking the node's charter, since a follower may learn of the rise late.

**Tests.** `wild_fixes_split_no_convoy_that_outlasts_their_loss`, in `detect/tests/wild_fixes.rs`, which fails under the old rule, and `a_snapshot_keeps_the_rule_of_cleaning`.
`a_spike_goes_but_a_jump_stays` asserted that a sound last fix after a spike is dropped too. It asserts that of the old rule, and that the new one keeps the fix.

**Cost.** None for a smooth track, which is never cleaned. A rough one takes up to two more passes.
