# K10: a watched vehicle that goes silent just before a failover raises no alert

State: fixed

**Found by** the final check of 0.4.0, which put it in the README's limits.

**How it showed.** 19 of 61 silences were lost in a tester's run. In the run made for this fix, 60 watched trucks went silent 10 s apart and 40 parked, while the coordinator was killed five times. 0.4.0 raised 51 silences. Now there are 60, once each, and none for a parked truck (two runs).

**Cause.** The last fixes of each watched vehicle were only in the coordinator's memory. A silence is due about two minutes after the last fix, and the shards keep 70 s in memory.

**Fix.** After each round the coordinator records from when a successor needs the fixes. Each vehicle has a mark up to which its fixes are known, and is not judged while that lags. What is missing is read from the archive in the background. That also covers a break in the rounds, and a shard that did not answer. A silence's ID now comes from its last fix, so two coordinators that both find it make one alert.

The first version had a flaw, found by reading: after a stop of the whole cluster, the saved fixes show every moving vehicle as silent. So after a break of more than `gap_ms_max`, vehicles get that long to report again.

**Test.** `a_silence_is_raised_once_whenever_the_coordinator_changes`, in `api/tests/http/triage.rs`, and `after_a_stop_of_the_cluster_a_vehicle_gets_time_to_report_again`, in `dispatch/src/triage/silence.rs`.

**Cost.** One small write a slice, and a read of some minutes of archive for the quiet watched vehicles at each failover. That read has not been measured with 100,000 watched vehicles. A silence that begins and ends while no coordinator looks is not raised.

**Other ways.** An earlier fix, which was never released, saved the fading tracks after each round. It had a limit of 20,000 vehicles, and knew nothing of fixes that came while there was no coordinator.
