# F96: `up --stop` exits with 0 and leaves nodes running

State: fixed

**Found by** an independent tester (a model), on answers: the tester's script `answers/up-stop-leaves-nodes.py`.

**How it showed.** With node 0's files removed, it said "Stopped 0 nodes" while two ran.

**Cause.** It counted up from node 0 and ended at the first missing PID file.

**Fix.** It lists the folder. It also fails, naming the node, if a data folder is still locked by a process whose PID file is
gone.

**Test.** `processes/up.rs`: `stop_finds_the_nodes_after_one_whose_files_are_gone`.

**Cost.** None.
