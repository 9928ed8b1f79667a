# N1164: a tenant's webhook hears of an alarm after its end

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** A tenant's receiver is down for 13 minutes. It then gets an alarm's `alert.ranked` after its `guard.ended`, and no end follows. A receiver that keeps the latest message of each ID holds the alert open for ever.

**Cause,** as read. `is_in_alarm_lane` (`api/src/feed/shares.rs`) leaves out `alert.ranked`, which the alarm lane then overtakes.

**To try.** Send a tenant's endpoint no `alert.ranked` of an alarm, as for the service's own.

**Test.** [`open/N1164-tenant-hears-of-an-alarm-after-its-end.py`](../../tests/known-bugs/open/N1164-tenant-hears-of-an-alarm-after-its-end.py), an expected failure.
