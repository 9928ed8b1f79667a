# N301: an old SOS is dated now if its time has an unknown key

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A month-old log with its times under `seen_at` raised an alert for each SOS.

**Cause.** A row whose time was not found looked like a panic button's message, which has none.

**Fix.** If such a row has a position, its unread values are tried as times. It is old if one is a time since 2001, and none can be the present. Its alarm is then `alarm_lost`, until the key is named.
To lose every alarm without a time's key was ruled out, since a live one matters more.

**Test.** `an_old_alarm_whose_time_has_an_unknown_key_is_not_dated_now`, in `formats/tests/formats/alarms.rs`, seen to fail.

**Cost.** A live row with a position, no time at all, and some other old date gets `alarm_lost`. For nested times, see [N421](N421-nested-old-sos-is-dated-now.md).
