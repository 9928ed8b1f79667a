# C21: an unexpected stop is dated four minutes late

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** A truck that stood for 7 minutes was "standing, since" the time of its alert, and "Ended after 3 min".

**Cause.** An episode's `since` was the end of its first slice. Only the explanation has how long the vehicle had stood.

**Fix.** A halt's `since` in incidents and searches goes back by that time, and the page counts from it. The number is read from
the explanation, so stored events need no new form. A webhook's `since` is still the start of the episode.

**Test.** `a_halt_dates_from_when_the_vehicle_stopped`, in `dispatch/src/board/tests/ages.rs`.
It was seen to fail without the fix.
