# N421: an old SOS was dated now if its time had a nested key

State: fixed for a time beside the position

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** A month-old row had `position.lat`, `position.lon` and `position.time`, and flags named only the first two. Its SOS was raised as new. Release 0.6.0 raises nothing.

**Cause.** The fix of [N301](N301-old-json-alarm-is-dated-now.md) tried only the row's own members as times.

**Fix.** It tries nested ones too (`times` in `formats/src/text/nested.rs`). Only one in an object that holds the position can show the row to be old, since a date such as `sim.activated_at` must not cost a live SOS. One anywhere can show it to be live.

**Test.** `an_old_alarm_whose_time_is_beside_its_nested_position_*`, in `formats/tests/formats/keys.rs`, was seen to fail without the fix. The script that first showed it passes with it.

**Cost.** That of N301, for nested positions. An old row whose only time is in another object, such as `meta.time`, is still dated now.
So is one that has any current time too, such as `meta.exported_at`. A tester found that such a row got `alarm_lost` before this fix. It stays: a live SOS with an old date beside it looks the same.
`open_n421_*` and `open_n332_*`, in the same file as its test, are expected failures for the two.
