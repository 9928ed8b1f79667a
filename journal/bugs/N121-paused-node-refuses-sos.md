# N121: a node that had been paused refused SOSes from a stale read

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** After a pause of 2 s, 15 to 35 of 60 got `alarm_lost`, though their trucks' fixes had been saved.

**Cause.** A read of tracks asked its leader only if it had missed a close. The search took "no track" for final.

**Fix.** Storing an alarm reads nothing ([N51](N51-sos-refused-for-good.md)). A read of whole tracks, for replays and vehicles' pages, always takes a read barrier.

**Test.** `a_copy_that_is_behind_shows_no_vehicle_as_silent`, in `node/tests/simulation/stale.rs`, from its fifth seed on. It was seen to fail without the barrier.

**Cost.** One round trip to the leader for each such read.
