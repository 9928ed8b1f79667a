# N57: after a restore or a long stop, an SOS waits behind empty slices

State: open

**Found by** an independent tester (a model), on release 0.6.0.

**How it showed.** With 10,000 watched vehicles and a backup one day old, an SOS took 225 s to reach a webhook. With 200 and seven
days, it took 35 s.

**Cause.** By reading, triage skips empty slices only while its machine is idle, which it is not while any watch or guard exists.
It walks about 37 a second with 10,000 watched.

**Fix.** None has been tried. The machine should jump over a run of empty slices in which the cluster heard nothing, and carry its
watches and guards along.

**Test.** Only the tester's script shows it: `old-backup-holds-up-every-sos.py`.

**Cost.** None yet.
