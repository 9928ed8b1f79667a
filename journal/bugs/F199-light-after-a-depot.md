# F199: trucks that leave a depot together and wait at a light are raised as a gathering

State: fixed

**Found by** an independent tester (a model), on dispatch, as a lead, which a second model confirmed on a real node.

**How it showed.** Five trucks left each of 24 depots together, waited at a light 400 m on, and drove away. Of eight that waited 30 s none was raised,
of eight that waited 60 s three were, and of eight that waited 90 s all were. One was called `creeping`, and the others `gathering`. `lights.py` shows the same.

**Cause.** A standing group that leaves its company must be alone for `duration_ms`, but for only a minute once it has moved 300 m
(`Standing::pass`). That rule is what raises trucks that are taken from a depot ([F28](F28-taken-from-a-depot.md)). Until they drive on, a long
light gives the same fixes.

**Fix.** The minute still decides that the group will be raised, but no longer when (`Standing::halt`). It is raised once its full wait is over and it does not drive, or after its end, however that came.
Only becoming a convoy lets it off, and that is an alert itself. So the same groups are alerts as before. Halts are handed over to a successor. Before cluster version 2 nothing is raised after its end, so the old rule holds.

**Tests.** In `dispatch/src/triage/tests.rs`: `trucks_that_leave_a_depot_and_wait_at_a_light_are_no_gathering`, and for the other side
`a_halt_near_a_depot_is_raised_however_it_ends_short_of_a_convoy_and_whoever_sees_that`.

**Cost.** Trucks that are taken from a depot and stand nearby are raised up to two minutes later, three minutes after they left their company.
Trucks that part after the light, before they are a convoy, are still raised, as an alert that has ended: a short transfer of cargo gives the same fixes.

**What failed.** Dropping the shorter wait. Trucks that are driven out, stand for two minutes and are switched off then raise nothing.

**A lead that is no fault.** A gathering that drives off, waits 60 s or more at a light and drives on is sent three times (`lights.py`): as a gathering, as creeping and as a convoy.
Each is a new state with its own ID, and the manual names all three. While it stands, it looks just like a gathering that has moved to another spot, of which a dispatcher must hear.
