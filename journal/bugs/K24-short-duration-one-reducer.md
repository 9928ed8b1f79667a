# K24: a duration under 130 s sends all groups to one core

State: fixed

**Found by** the developers (models), while [measuring 0.4.0](../capacity-0.4.0.md).

**How it showed.** At 20 million vehicles with a short `duration_ms`, the first groups took 16 s. The bound was 80 s then, and rose with the longer
lingering of [F17](F17-new-id-at-corners.md). Most fault scenarios use such a duration, so they do not test the sharing that the default uses.

**Cause.** [Blocks go to reducers by their oldest label](../judging-again.md#keeping-blocks-small), which a lingering group and its heirs must still share. They do
only if the duration is 3 slices more than `linger_slices` and `rejudge_slices` together. Otherwise one reducer takes everything.

**Fix,** from cluster version 2 on, after the design in [the refused work](../experiments/after-0.4.0.patch). Blocks go to reducers by their digest. In the first round a reducer names each block in which a
lingering vehicle may be in a new group, with those vehicles' tags. Every source joins these ties in the same way (`detect/src/chain/wanted.rs`), and in the second round sends all that is tied to one reducer.
No setting bears on that. Version 1 keeps the old routing and bytes.

**Tests.** `groups_are_shared_between_the_reducers_under_any_duration` in `detect/tests/reducers.rs` counts each reducer's events while 600 groups start, linger, return and end. The random stories in `detect/tests/events.rs`
and `reference/tests/events.rs` now also change the version midway. The fault scenarios' short duration now takes the same path as the default.

**Cost.** A block that is decided in the second round is sent whole again. Clusters with over 4,096 pairs of shard and cell had no second round, and now have one. That was not measured at such a size.
The refused work measured its form of this at 20 million vehicles and 60 s: the slowest wait was 4.2 s, against 16 s on other machines. We could not repeat that on one machine.

**What no routing shares.** One group, with all that is tied to it, is still one reducer's work.
