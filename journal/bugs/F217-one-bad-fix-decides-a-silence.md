# F217: one bad fix decides a silence

State: fixed

**Found by** an independent tester (a model), who was checking the fix of [F143](F143-parked-truck-goes-silent.md), with the script `clientfix2/one-bad-fix-decides-a-silence.py`. It was never released.

**How it showed.** A parked truck whose last fix, or the one 10 s before, was 80 m out was raised as silent at 29 km/h. And a truck at 80 km/h whose tracker repeated its place for its last 10 s was no longer raised.

**Cause.** F143's first fix believed any leg of 75 m, and a leg has only two ends. It also took every repeated place for a stop, though a jammer often takes the satellites before the radio.

**Fix.** In `dispatch/src/triage/last_leg.rs`, a leg counts if the 30 s mean agrees, as in 0.4.0, or if the last fix but one has also left both the leg's start and the oldest fix.
No single fix can fake that. Repeats of a place are left out if the step before them was longer than any braking allows.

**Tests.** `one_bad_fix_does_not_move_a_parked_vehicle` and `a_place_that_freezes_at_speed_is_no_stop`, in the same file.

**Cost.** A slow tracker that sends one fix after setting off is raised only if the 30 s mean shows it. With a fix every 5 s or less often, a freeze at road speed looks like hard braking, and raises nothing.
A last fix that is over 125 m out still raises a parked truck, as in 0.4.0.
