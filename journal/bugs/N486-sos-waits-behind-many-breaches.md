# N486: an SOS waits at a webhook behind all of a slice's breaches

State: fixed. See [alarm-lane](../alarm-lane.md).

**Found by** an independent tester (a model). N466's fix has made it worse, since a slice's sure breaches are no longer bounded.

**How it shows.** 6,000 trucks broke their `dark_s_max` in one slice. An SOS then took 4.6 s on one node, and 10.3 s on three. Before that fix it took 1.0 and 1.3 s, and on 0.6.0 4.0 s.

**Cause.** A webhook finishes its slice before it takes an urgent alarm.

**Script.** `tests/known-bugs/stress/fixed/N486-*.py`.
