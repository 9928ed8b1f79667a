# F60: a replaced machine that boots again keeps the cluster from being whole

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `operator/replaced-machine-returns.py`.

**How it showed.** The old machine could still call out under its name. The coordinator kept replacing each of the two IDs by the
other.

**Cause.** Of two nodes that gave one address, the one heard last counted.

**Fix.** A member keeps its address until the coordinator has called that address, and the new ID has answered there. The old
machine waits to be admitted, and displaces nobody.

**Test.** `simulation/returns.rs`: `a_replaced_machine_that_boots_again_displaces_nobody`.

**Cost.** One more call when a disk is replaced.

**What else was tried, and what is left.** Preferring the member for as long as it is heard was the first idea. It loses when the
successor restarts: the old machine takes the address in that second, and then keeps it by the same rule. The test restarts the
successor for that reason.
