# N342: a live SOS without a time is lost if another value reads as a past time

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A row with `"phone":"01701234567"` got `alarm_lost`.

**Cause.** N301's fix tried every unread value as the time.

**Fix.** It tries only those whose key could name a time: a usual name, one with `time` or `date`, or one that ends in `_at`, `At` or `_ts`.

**Test.** `an_old_alarm_whose_time_has_an_unknown_key_is_not_dated_now` has the case. The tester's script failed without the fix.

**Cost.** An old time under any other key is not seen. A row with a position, no time and an old `installed_at` still gets `alarm_lost`.
