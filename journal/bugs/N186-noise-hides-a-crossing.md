# N186: a fast tracker's noise hides a crossing

State: fixed

**Found by** an independent tester (a model), on the real program.

**How it showed.** With a fix each second and 12 m of noise, about half of the crossings of a 60 m zone raised no `entry`.

**Cause.** The fix of [N143](N143-two-wild-fixes.md) took a course from two fixes a second apart, which multiplies noise by 2.45, and held it against a fixed limit. Honest fixes then passed for wild.

**Fix.** The course is taken over 4 s. A fix within four times the tracker's own mean error is never wild.

**Test.** `noise_does_not_hide_a_fast_trackers_crossing`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail. Of 40, it had 28, 9 and 19 crossings, and now has 39, 27 and 26. With no check for wild fixes it has 39, 29 and 26.

**Cost.** A noisy tracker must be thrown further before a burst counts as wild.
