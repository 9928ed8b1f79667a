# F266: with 100,000 watched vehicles on far sites, silences are late or never raised

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F266-far-sites-lose-silences.py`.

**How it showed.** With round trips of 100 ms, none of the ten trucks whose IDs sort last was ever raised. Status showed no problem.

**Cause.** Tracks were read 1,000 at a time, one call after another, for 3 s, so the same vehicles were left out in every slice. The background read fetched those.
But a vehicle was judged only if it had been read up to the present slice, and by the next look it never had.

**Fix.** A vehicle is judged as far as its fixes have been read (`dispatch/src/triage/silence.rs`), so slowness costs only time. And 16 calls are in flight at once (`dispatch/src/locate.rs`), which also serves the other lookups.

**Tests.** `a_vehicle_whose_fixes_are_always_read_late_is_judged_as_far_as_they_go` and `the_last_of_the_most_vehicles_that_can_be_watched_is_read_from_a_far_site`, in those files.

**Cost.** The same reads reach the shards in a shorter time. A truck that is read late can be raised for a true silence that has just ended.
