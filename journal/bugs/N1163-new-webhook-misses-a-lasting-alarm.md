# N1163: a new webhook misses an alarm that has lasted for hours

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** A truck has reported `powerCut` for 130 minutes. An endpoint that is added then gets neither the start nor the end, though the feed and the console have the alert open.

**Cause,** as read. `open` (`dispatch/src/alarms/mod.rs`) reads two hours of the ledger, but a lasting state makes no entry. The same function restates the open alarms after a restore.

**To try.** Take the open alerts from the sheets, or enter each open one anew every hour.

**Test.** [`open/N1163-new-webhook-misses-a-lasting-alarm.py`](../../tests/known-bugs/open/N1163-new-webhook-misses-a-lasting-alarm.py), an expected failure.
