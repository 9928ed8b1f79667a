# F11: status says whole while one machine holds two copies of every log

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `operator/one-machine-two-copies.py`.

**How it showed.** Four nodes were renamed after two racks in a rolling restart. No problem showed, and losing one rack stopped
all alerts.

**Cause.** Placement parts such copies if a third machine exists, and is silent otherwise. Status did not look at machines.

**Fix.** Status counts the logs whose wanted nodes share a machine, as a problem. So `status --wait` fails, and the metric of
problems rises.

**Test.** `processes/up.rs`: `two_copies_on_one_machine_are_not_whole`.

**Cost.** None.
