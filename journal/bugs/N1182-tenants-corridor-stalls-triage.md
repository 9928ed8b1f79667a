# N1182: a tenant's corridor and one request stall triage

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** A tenant's plan for 100 trucks has a route of 10,000 long, slanting legs. One request has 3,000 fixes that state an accuracy. The service's own theft had not reached its webhook 20 s after the close.

**Cause,** as read. It is of [N1048](N1048-a-wound-route-defeats-the-index.md)'s kind. `LegIndex` prunes by boxes, and a slanting leg's box covers the truck, so `Corridor::holds` walks all legs. The fix of [N1072](N1072-entry-and-corridor-ignore-the-accuracy.md) does that for 64 points of each fix's circle, and again in each slice, since the excused breach is never raised.

**Test.** [`stress/N1182-tenants-corridor-stalls-triage.py`](../../tests/known-bugs/stress/N1182-tenants-corridor-stalls-triage.py), which is run by hand.
