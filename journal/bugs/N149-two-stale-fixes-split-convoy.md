# N149: two stale fixes of a late tracker split a convoy

State: fixed. It came with [N92's fix](N92-two-wild-fixes-split-convoy.md), and was never released.

**Found by** an independent tester (a model), on that fix. Of its 480 cases, 51 were newly split, and 150 newly whole.

**How it showed.** A 4 s tracker that was 35 s late repeated its position twice, and its convoy got a second ID.

**Cause.** Three fixes at one place are a perfectly smooth line. The true fixes after them, at the view's end, stood out from it and were dropped.

**Fix.** An excursion at an end is not measured from two fixes at the very same place.

**Test.** `a_true_fix_after_stale_ones_stays`, in `detect/tests/tracks.rs`, seen to fail without the fix. At first it passed either way, since at 15 m/s the stale fixes were just far enough off to be dropped themselves.

**Cost.** A parked tracker that pins its position keeps a pair of wild fixes until a sound one follows.
