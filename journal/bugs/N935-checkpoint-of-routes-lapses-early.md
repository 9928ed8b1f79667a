# N935: `verify` skips routes for nine minutes of each retention period

State: fixed

**Found** by a developer (a model), while planning how to check [a run of thirty minutes](../thirty-minutes.md).

**Steps.** Start a node with `--clock-speed 30`, order `retain 20min --only fixes`, send 200 vehicles, and run `verify` every two seconds.

**How it shows.** 16 of 45 runs did not start from the checkpoint, and so compared no route or pace event. `verify` says so and passes. Under the shortest period, ten minutes, that would be most runs.

**Cause.** A node replaced its checkpoint once retention had passed the checkpoint's slice. But `verify` gave it up nine minutes sooner, since it asked for the whole warm-up of groups before that slice.

**Fix.** Trips need only the fixes of that slice's views, which is all that `verify` asked for after an erasure. Both sides now go by that after retention too.
A starting point still needs the warm-up, since the comparison of groups begins there.

**Test.** `route_alerts_are_verified_however_near_retention_has_come_to_the_checkpoint`, in `cli/tests/processes/routes.rs`.
