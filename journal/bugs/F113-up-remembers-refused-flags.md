# F113: one refused flag of `convoy up` spoils every later start

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `tools/up_remembers_refused_flags.py`.

**How it showed.** After `up --history-local 7d`, which the nodes refused, no `convoy up` started a node until `up.toml` was
edited.

**Cause.** The flags were saved before the nodes started, and only the detection settings were taken back.

**Fix.** `convoy up` makes a node's own checks before it saves anything. If a node exits all the same, as over something in its
folder, every flag but `--nodes` and `--port` is taken back. That went too far: see [F123](F123-up-forgets-keys.md).

**Test.** `processes/up.rs`: `one_node_is_a_cluster_too` tries one flag of each kind.

**Cost.** None.
