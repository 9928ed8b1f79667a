# N184: a failed `send` raised an old SOS

State: fixed. It came with the fix of N205, and no release has it.

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** `send` failed on last night's log of alarms for want of `--time-zone`, yet raised its SOS as of now. The run with that option raised it again.

**Cause.** `send` left out undated alarms only if some refused row had no alarm.

**Fix.** The reader gives out no undated alarm while most rows need an option. That is the test by which it fails the file, and it holds for a pipe that is still being judged, too.

**Test.** `a_recent_log_of_alarms_*`, in `cli/tests/processes/alarms.rs`. It was not run without the fix. The tester's script fails without the fix, and passes with it.

**Cost.** A live alarm in such a file or pipe is raised only once `send` is given the option.
