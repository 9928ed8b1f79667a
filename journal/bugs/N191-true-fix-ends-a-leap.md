# N191: one true fix ends a `leap` for good

State: fixed

**Found by** an independent tester (a model), on the real program.

**How it showed.** A spoofed truck was shown 90 km off. One true fix ended its alert, and the jump away again raised none. Release 0.6.0 did not have it.

**Cause.** A leap had to last 20 s, but a return counted at once. The next jump was then excused as the end of a wild fix.

**Fix.** Every impossible step must last. Only then is it told whether it is a leap or a return.

**Test.** `a_few_true_fixes_do_not_end_a_leap`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** After a jump back, the alert ends with the first fix that is 20 s later.
