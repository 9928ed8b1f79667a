# N51: a slow or failed search for a position refused an SOS for good

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** An SOS without GPS got the final `alarm_lost`: for 3 or 4 of 6 trucks with nodes 80 ms apart, beside another truck's four-week log, and while the object store was down for 10 s.

**Cause.** An alarm could be stored only on a borrowed position. That was sought in a week of history, in 42 reads under one limit of 3 s, and a failure was taken for "none".

**Fix.** An alarm is known by its vehicle, its name and the time that its tracker gave. One without a usable position is a kept row of its own, at (0, 0), with that time.
It takes the lane, the log entry and the files of late positions, so retention, erasure, backups and the dropping of repeats cover it. Ingest reads nothing, and the search is deleted.
Triage places it by the fixes that it has in view, or by the last one that its guard remembers. Tracks mark it on the fix before it, and `nearby` leaves it out.

**Test.** `each_press_reaches_the_webhook_and_undoes_a_resolve`, in `cli/tests/processes/alarms.rs`. It was seen to fail without the fix. Its truck has no position at all.

**Cost.** `export --late` has such an alarm at (0, 0), and `scan` of that file leaves it out, with a note. An alert's place is unknown if the truck's last fix was late, or came over an hour before its guard began.
0.6.0 found those within a week. The vehicle's page still does.

| other option | why not |
|---|---|
| A bounded queue of searches | An SOS would still wait for history, and for the object store. |
| Store the borrowed place with the alarm's own time | A repeat may find another place, and so be stored twice. It also invents a position. |
