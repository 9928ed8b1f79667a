# N94: spike raises route alert

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** One wild fix of a 30 s tracker can raise a false `detour` or `fast`.

**Cause, by reading.** At 30 s, a fix that is up to 960 m off passes cleaning, and a parked truck then seems to depart. [N160](N160-one-fix-leaves-the-streets.md) was another way to a false detour.

**Expected failure.** `tests/known-bugs/open/N94-spike-raises-route-alert.py`.
