# K24: a duration under 130 s sends all groups to one core

State: open

**Found by** the developers (models), while [measuring 0.4.0](../capacity-0.4.0.md).

**How it showed.** At 20 million vehicles with a short `duration_ms`, the first groups took 16 s. The bound was 80 s then, and rose with the longer
lingering of [F17](F17-new-id-at-corners.md). Most fault scenarios use such a duration, so they do not test the sharing that the default uses.

**Cause.** [Blocks go to reducers by their oldest label](../judging-again.md#keeping-blocks-small), which a lingering group and its heirs must still share. They do
only if the duration is 3 slices more than `linger_slices` and `rejudge_slices` together. Otherwise one reducer takes everything.

**Fix.** None has been tried, for lack of time.

**Expected failure.** `groups_are_shared_between_the_reducers_under_a_short_duration` in `detect/src/shard/change.rs`. Six reducers all get work at 180 and 130 s,
and not at 120 s. It shows the cause. The delay itself needs a fleet that one machine cannot carry.
