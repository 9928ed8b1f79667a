# F304: a read trusts a copy that is behind, or a shard that has no time

State: fixed

**Found by** an independent tester (a model), on the core, as two leads from reading. A developer (a model) showed both in the simulation, and neither on real nodes.

| how it showed | cause | fix |
|---|---|---|
| A track lacked a saved fix, if its window had ended before the last close. | [T3](T3-old-tracks-after-pause.md)'s fix asked only that the copy had come as far as the window's end. Fixes arrive for 55 s more. | The copy must have sealed the last closed slice, whatever the window, or confirm that it leads (`read/tracks.rs`). |
| With one machine dead and a second clock slow for a moment, a fix was dated into a window that had been exported. | `settle_until` gave up while the shard had no agreed time, and the time came back up to a second slow. | It waits until the time is back, or the window ended 2 s ago (`ingest/leader.rs`). |

Failing such an export lost, since everything must stay readable while the clocks are doubted.

**Test.** `a_copy_that_is_behind_shows_no_vehicle_as_silent` and `an_export_waits_for_a_shard_that_has_lost_the_time_for_a_moment`, in `simulation/stale.rs`. Both fail without the fix.

**Cost.** A read of an old window also takes a round among the copies between a close and its seal. A read of the present no longer does from the seal until the slice is settled.
A copy that has sealed that slice may still lack the fixes since then, so a track can be up to 10 s behind under a fault. An export is not.
