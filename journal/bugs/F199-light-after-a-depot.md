# F199: trucks that leave a depot together and wait at a light are raised as a gathering

State: open

**Found by** an independent tester (a model), on dispatch, as a lead, which a second model confirmed on a real node.

**How it showed.** Five trucks left each of 24 depots together, waited at a light 400 m on, and drove away. Of eight that waited 30 s none was raised,
of eight that waited 60 s three were, and of eight that waited 90 s all were. One was called `creeping`, and the others `gathering`.

**Cause.** A standing group that leaves its company must be alone for `duration_ms`, but for only a minute once it has moved 300 m
(`Standing::pass`). That rule is what raises trucks that are taken from a depot ([F28](F28-taken-from-a-depot.md)). Until they drive on, a long
light gives the same fixes.

**What failed.** Without the shorter wait the light raises nothing. But trucks that are driven out, stand for two minutes and are then switched off
raise nothing either, and every other such theft is raised two minutes later. A lost alert is worse than a false one, so that was not kept.

**Left to try.** Wait for `duration_ms`, and judge a group that has moved at once if it ends in silence meanwhile, as `triage/bygone.rs` does for other
waits. That keeps the delay.

**Tests.** In `dispatch/src/triage/tests.rs`, `trucks_that_leave_a_depot_and_wait_at_a_light_are_no_gathering` is the expected failure.
`trucks_that_leave_a_depot_and_are_switched_off_after_a_short_halt_are_raised` is what a fix must keep.
