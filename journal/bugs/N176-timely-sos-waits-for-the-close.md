# N176: most timely SOS alarms wait for the next close

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it showed.** On three healthy nodes with 40 watched trucks, about 32 SOS alarms reached the board only at the next close, up to
10.6 s later. Late rows took about a second.

**Cause.** A shard answers for a timely fix before it stores it: fixes gather in a backlog until there are 75 for each 100 vehicles.
The read that follows an alarm's ring did not see that backlog. A shard with one or two vehicles stores each fix at once, which is
why small tests passed. In a real fleet nearly every timely alarm waited.

**Fix.** `ReadAlarms` has the backlog stored first. The other reads that pass over it are of sealed slices or of late rows.

**Test.** `node/tests/simulation/compaction/kept.rs`: `a_timely_alarm_is_read_as_soon_as_it_is_saved`. It was not run without the fix.
The tester's script was: 11 of 24 alarms took over 2 s before it, and none over 1.1 s after.

**Cost.** The shard of a guarded vehicle that sends a new alarm stores its backlog early, at most five times a second. A short
backlog costs more for each fix. That was not measured.
