# F187: a halted truck was "moving again" where it stood, and was raised a second time

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `standing-truck-moves-again.py`.

**How it showed.** Of 60 trucks that stood for half an hour with 6 m of GPS noise, two got a `pace.ended` with the reason `moving`, and four minutes later a new halt. 0.4.0 does the same.

**Cause.** A vehicle is still until it is 100 m from its anchor, which is where it was at its last move. One that stopped 90 m on from there crossed that line by noise alone.

**Fix** (`routes/src/look/mod.rs`), from cluster version 2 on. When a halt is raised, the anchor moves to where the vehicle stands. That is the middle fix of its cleaned view, since the last may be wild.

**Test.** `a_halted_truck_whose_position_drifts_is_not_moving_again` in `routes/tests/routes/dirty.rs`. The tester's script passes.

**Cost.** The manual's accuracy tables find the same, and have up to six fewer repeated alerts. Repeats count as true, so precision falls by 0.1 points with closures and with `--noise-m 25`.

**Not taken.** Moving the anchor after a minute's standing. A truck that creeps at 0.5 m/s would then need 260 s for its next move, and be a halt where it is now `slow`. So noise can still restart the four minutes
once before the alert, which comes that much later.
