# N205: a live alarm whose time lacked its zone was refused for good

State: fixed. It came with the fix of [N55](N55-failed-send-raises-old-sos.md), and no release has it.

**Found by** reading that fix.

**How it showed.** An SOS with a local time got `alarm_lost`. 0.6.0 raised it.

**Cause.** Every time that needs an option was taken to be possibly old.

**Fix.** It is read under each likely option. If one puts it within 15 hours of now, which covers every zone, the alarm is kept with its position and a stand-in for its time. Its alert says that it has no usable time.

**Test.** `a_live_alarm_whose_time_lacks_its_zone_is_raised_at_its_place`, in `cli/tests/processes/alarms.rs`. It was not run without the fix. N55's test is unchanged.

**Cost.** Such an alarm may be some hours old. If the row is sent again with its zone, it is raised a second time.
