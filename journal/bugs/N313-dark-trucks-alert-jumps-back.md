# N313: after a failover, a jammed truck's alert is back at its yard

State: fixed

**Found by** an independent tester (a model).

**How it showed.** One node had the open `exit` alert 3,909 m from the yard, and the next at 317 m.

**Cause.** A board moves alerts by the last 40 s of fixes, and one that was built later had none.

**Fix.** For a guard's alert that it has never located, a board searches for the truck's last fix, as the vehicle's page does. That runs beside its other work.

**Test.** `tests/known-bugs/cluster/fixed/N313-*.py`, the tester's script, which failed without the fix.

**Cost.** One search for each such alert and board. Silent groups and route episodes keep the place of their last event.
