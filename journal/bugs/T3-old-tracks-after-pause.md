# T3: a copy that is back from a pause may show vehicles as silent

State: fixed

**Found by** a review of the code (by a model), as a lead.

**How it showed.** In the simulation only: a track lacked a fix that had been saved.

**Cause.** A shard's copy answered for tracks whenever it took itself for current, which one that has just been resumed still does.

**Fix.** A copy that has not sealed the latest closed slice of the window must first confirm with a majority that it leads. Otherwise the call goes to another.

**Test.** `a_copy_that_is_behind_shows_no_vehicle_as_silent`, in `simulation/stale.rs`, fails without it. The simulation has no pause, so the copy hears its leader 6 s late.

**Cost.** A round among the copies, for reads that come between a close and its seal.
