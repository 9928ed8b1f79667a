# N213: a short hop of a 30 s tracker raises `frozen`

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A tracker that repeats its position while parked raised it now and then.

**Cause.** A last leg as long as the one before was taken for a halt without braking. But setting off shortens the earlier leg just as much.

**Fix.** The leg before those two must have been at least half as fast.

**Test.** `a_hop_between_two_halts_is_not_taken_for_full_speed`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** A slow tracker without speeds that freezes two fixes after setting off is raised only as a `stop`.
