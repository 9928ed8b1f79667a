# N211: a gap of 65 to 110 s is a silence only for a late tracker

State: open

**Found by** an independent tester (a model).

**How it showed.** With a gap of 80 s, 1 of 20 prompt trackers raised `silent`, and 11 of 20 late ones.

**Cause.** The watch for silences sees fixes from after the slice's end, so a prompt tracker is back before its gap is due.

**Fix.** None has been tried. Judging only earlier fixes would raise every such gap, each already over. Waiting would delay every silence by 45 s.

**Test.** `open_N211_lateness_does_not_decide_whether_a_gap_is_a_silence`, in `triage/tests/guard`.
