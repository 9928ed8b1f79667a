# N1124: `trust-disk` succeeds at an empty node

State: fixed. Found by an independent tester (a model).

**How it showed.** After two disks were lost, the order at one of the empty nodes said "the node now votes", and the cluster stayed down.

**Cause.** Only `--all` checked that there is a log to trust.

**Fix.** A node without any log refuses the order, and says where it belongs. A healthy node still takes it.

**Test.** `leave_a_last_copy`, in `simulation/compaction/restored.rs`, gives it to an empty node first.
