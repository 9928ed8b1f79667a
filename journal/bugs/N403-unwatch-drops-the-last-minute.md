# N403: the last minute of a watch is not judged, and the minute before a new one is

State: open

**Found by** an independent tester (a model). Release 0.6.0 does the same.

**How it showed.** Two trucks crossed a zone of risk. 15 s later one lost its watch, and the other got one. Only the second raised `entry`.

**Cause.** A fix is judged 45 to 55 s after its time, and `Patrol::new` takes the vehicles that are watched at that close. Tenures cover only the tags that a plan names.

**Fix.** None has been built. Left to try: a tenure for `watched`, as if an empty plan named it. We read the code for that, and it is not enough alone.
A guarded vehicle is checked for `entry` into zones of risk, `leap`, `frozen` and `tail` whether or not a plan is in force, so each of those rules would need the span.
Silences and alarms go by the watch too, and an SOS must count at once. Every alert of a truck would also outlast its watch by a minute.

**Expected failure.** `tests/known-bugs/open/N403-unwatch-drops-the-last-minute.py`.
