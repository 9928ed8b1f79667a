# N402: honest trucks with slow and late trackers are `fast` in towns

State: fixed. See [timing between fixes](../pace-between-fixes.md).

**Found by** a developer (a model), from a lead.

**How it showed.** On generated ways with corners 300 to 1,300 m apart, 12% of honest trips raised `fast` if their trackers reported every 30 s and were 45 s late. With prompt ones, none did.

**Cause.** Such a tracker's position at a slice's end is reckoned from its last leg. It overshoots each corner, and the next look brings it back, so its moves were often twice as long as the way that it drove.
A run that outlasted two legs was believed without a look at the fixes.

**Fix.** From cluster version 4, a reckoned move raises `fast` only if the fixes in view are themselves quicker than drivers commonly are (`really_hurries` in `routes/src/look/pace.rs`).

The rule was chosen on 16 other seeds. These are 50 ways, each with 40 honest trips and then six at 1.6 or 2 times the speed.

| every; late by | honest trips that are `fast`, of 2,000: before | now | speeders found, of 300: before | now |
|---|---|---|---|---|
| 30 s; 0 s | 0 | 0 | 125 | 125 |
| 15 s; 45 s | 4 | 1 | 183 | 180 |
| 30 s; 30 s | 16 | 9 | 164 | 158 |
| 30 s; 45 s | 239 | 32 | 133 | 115 |
| 60 s; 30 s | 193 | 127 | 243 | 242 |

Asking the fixes for half of the run's gain, as for a short run, left 12 false alerts in the fourth row, but found only 92 speeders. Reckoning inflates that gain too.

**Test.** `reckoning_round_corners_seldom_makes_a_late_tracker_fast`, in `routes/tests/routes/trackers.rs`. Its ways gave 91 false alerts of 640 without the fix, and it allows 16.

**Cost.** The speeders in the table. Chicago's shuttles lose one fast trip of 150. The generated trucks' figures do not change.

An independent tester (a model) found it worse with a fix a minute, in other towns. Of 600 honest trips that were 0, 10, 20, 30 and 40 s late, 0, 25, 70, 69 and 45 were `fast`. Release 0.6.0 gave 10, 36, 37, 27 and 0.
The cause of that was not traced. With a fix every 40 or 50 s, the most was 16, against 216.

**What remains.** The model's usual speed is too low on some stretches, so that honest fixes pass the check there. The expected failure is `open_n402_*`.
Left to try: time a reckoned move by its fixes, for `slow` as well.
