# F371: a new coordinator raises parked trucks that its predecessor had rightly passed over

State: fixed

**Found by** an independent tester (a model), who was checking the fixes to dispatch, with the script `F371-successor-cuts-a-track.py`. 0.4.0 does not have it.

**How it showed.** Of 40 parked trucks whose last fix was 80 m out, 3 were raised after a change of coordinator, and none without.

**Cause.** A successor judged every track that it had read. Where its reading began just before the last fix, two fixes were left, and they looked like driving.

**Fix.** The handover says before when every last fix has been judged, and the successor skips those. It reads a whole track before all others (`dispatch/src/triage/silence.rs`).

**Test.** `a_successor_does_not_judge_again_from_the_end_of_a_track`, in the same file.

**Cost.** After silences have waited, a successor reads up to 140 s further back.
