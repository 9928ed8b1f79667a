# F43: a coordinator that was cut off from two peers held back every alert

State: fixed

**Found by** an independent tester (a model), who checked a record of clients' requests under faults: the script `record/coordinator-half-cut-off.py`.

**How it showed.** On five nodes, no alert came for the whole 80 s of the cut, though every log had a leader and a majority.

**Cause.** For a shard on the coordinator and those two, the survey reached only the coordinator's own copy, which had no leader. Every attempt chose it, and failed. The coordinator still had its majority of the control log, so nobody replaced it.

**Fix.** Calls take a detour through a third machine (`cluster/detours.rs`). [The design](../detours.md) has the options, and a first attempt that failed.

**Test.** `a_coordinator_that_is_cut_off_from_two_peers_holds_up_nothing` in `node/tests/simulation/links.rs`, which fails without the fix. It judges each node's ingest by itself, since the older checks passed as long as any node saved fixes.

**Cost.** A timer for each call between nodes, and one pulse each 300 ms to a peer with a call that lasts. During the fault, the third machine carries the diverted calls.
