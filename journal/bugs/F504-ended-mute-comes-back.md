# F504: an ended mute is in force again for a moment

State: fixed

**Found by** an independent tester (a model), on the core, with the script `F504-ended-mute-comes-back.py`.

**How it showed.** After its `DELETE`, a mute was listed again for under a second.

**Cause.** It ends at the time of the request, and the time stepped back, as in [F501](F501-second-set-drops-the-first.md).

**Fix.** That of F501.

**Test.** `the_time_that_readers_get_waits_out_a_small_step_back_and_follows_a_large_one`, in `simulation/clocks.rs`, fails without the fix. The script passes.

**Cost.** That of F501.
