# N55: a failed `send` of an old file raised an SOS today

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** A month-old log with local times was sent without `--time-zone`. The command failed, but its SOS was stored on the truck's present position, and raised.

**Cause.** A time that could not be read was taken for none, and so for the present.

**Fix.** Only a row with no time, or one of zeros, is dated by its arrival. If the time needs an option, the alarm is not stored and the sender is told so, since it would be stored again once the option is given.
A time in a change of the clocks takes the earlier reading. Any other text gives a stand-in on the first day of 1970, from its hash, which counts as a wrong clock.
A `send` that fails to read a log passes on none of its undated alarms.

**Test.** `a_log_whose_times_cannot_be_read_stores_no_alarm`, in `cli/tests/processes/alarms.rs`. It was seen to fail without the fix.

**Cost.** A live feed that lacked its `time_zone` lost its alarms. That is [N205](N205-live-alarm-without-a-zone.md).
