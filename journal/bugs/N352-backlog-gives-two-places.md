# N352: nodes differ on a silent truck's place after its late fixes

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A truck fell silent at 2 km, and then uploaded late fixes up to 4 km. A board that was open showed its alert at 2 km, and one built later at 4 km.

**Cause.** A board follows timely fixes, but a new one looked up the last place among late fixes too.

**Fix.** It looks among timely ones. The vehicle's page still shows both.

**Test.** `tests/known-bugs/cluster/fixed/N352-*.py`, which failed before.

**Cost.** An alert's place does not move with late fixes on any node.
