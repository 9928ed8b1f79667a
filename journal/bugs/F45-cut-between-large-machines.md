# F45: a cut between two machines of many nodes held back alerts

State: fixed

**Found by** reasoning in our own simulation work (K28), and then shown by an independent tester (a model), who checked a record of clients' requests under faults: the script `record/cut-between-two-machines.py`.

**How it showed.** With four nodes on each of two machines and one on a third, alerts were 40 to 50 s late.

**Cause.** An attempt got round a cut by leaving out one side, but may leave out at most a third of the nodes. So each attempt had a source and an owner on opposite sides.

**Fix.** Calls take a detour through a third machine (`cluster/detours.rs`). [The design](../detours.md) has the options, and a first attempt that failed.

**Test.** `a_cut_between_two_large_machines_holds_up_nothing` in `node/tests/simulation/links.rs`, which fails without the fix. It judges each node's ingest by itself, since the older checks passed as long as any node saved fixes.

**Cost.** A timer for each call between nodes, and one pulse each 300 ms to a peer with a call that lasts. During the fault, the third machine carries the diverted calls.
