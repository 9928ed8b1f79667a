# N211: a gap of 65 to 110 s is a silence only for a late tracker

State: fixed; see [silences-by-fix-times](../silences-by-fix-times.md). The rest describes release 0.6.1.

**Found by** an independent tester (a model).

**How it showed.** With a gap of 80 s, 1 of 20 prompt trackers raised `silent`, and 11 of 20 late ones.

**Cause.** The watch for silences sees fixes from after the slice's end, so a prompt tracker is back before its gap is due.

**Tried and undone.** [Judging only the fixes before the slice's end](../experiments/N211-judge-only-earlier-fixes.patch) gives both kinds the same answer. But it does so by raising prompt trackers that are already known to be back, as after a tunnel.
It also ends every silence five slices later, and saves every watched vehicle in each checkpoint; two tests failed for that.

**Fix.** None. When its alert is due, a late tracker in such a gap has sent the same as one that is jammed. So the only other way to one answer is to raise every jamming 45 s later.

**Test.** `open_N211_lateness_does_not_decide_whether_a_gap_is_a_silence`, in `triage/tests/guard`.
