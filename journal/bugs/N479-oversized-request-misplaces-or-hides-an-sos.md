# N479: a tracker's request of over 1 MiB misdates or hides its SOS

State: fixed. See [alarms-at-the-door](../alarms-at-the-door.md).

**Found by** an independent tester (a model). It is what N437's fix has left. Release 0.6.0 loses all such alarms without a word.

**How it shows.** An SOS in the query is stored as if there were no body: dated now, and for the query's vehicle even if the body names another.
One in a form body, in an object or in an indented list gets no `alarm_lost`.

**Cause.** `within_limits` and `refuse` read the query alone. `alarms_in` knows only `"alarm":"name"`, and a list's first item on the same line.

**Test.** `tests/known-bugs/cluster/fixed/N479-*.py`.
