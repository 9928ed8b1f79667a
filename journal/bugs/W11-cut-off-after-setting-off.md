# W11: a truck that is cut off one fix after setting off raises no silence

State: fixed; see [silences-by-fix-times](../silences-by-fix-times.md). The rest describes release 0.6.1.

**Found by** an independent tester (a model).

**How it showed.** With a fix every 15 s or less often, and no speeds, after a start or a U-turn.

**Cause.** Two fixes at one place and a last one far off are also what a parked truck sends whose last fix is wild ([F246](F246-silence-after-a-u-turn.md)).

**Fix.** No rule on those fixes can raise one and not the other. A tracker's own speed decides where there is one. In a lonely place, `dark` follows after five minutes.

**Test.** `open_W11_a_truck_that_is_cut_off_one_fix_after_setting_off_is_silent`, in `triage/tests/guard/rough_tracks.rs`.
