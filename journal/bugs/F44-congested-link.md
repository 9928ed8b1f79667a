# F44: one congested link stalled ingest at both its ends, and held back alerts

State: fixed

**Found by** an independent tester (a model), who checked a record of clients' requests under faults: the script `record/slow-link-holds-alerts.py`.

**How it showed.** The delay between two of three machines grew to 3 s each way. Neither saved a whole request for a minute, and alerts were up to 47 s late. A full cut of that link cost 0.3 s.

**Cause.** Bytes kept coming, so there was no silence, and only silence made a third node pass a call on. A node's lag is the round trip to its nearest peer, so neither end was slow.

**Fix.** Calls take a detour through a third machine (`cluster/detours.rs`). [The design](../detours.md) has the options, and a first attempt that failed.

**Test.** `a_congested_link_holds_up_nothing` in `node/tests/simulation/links.rs`, which fails without the fix. It judges each node's ingest by itself, since the older checks passed as long as any node saved fixes.

**Cost.** A timer for each call between nodes, and one pulse each 300 ms to a peer with a call that lasts. During the fault, the third machine carries the diverted calls.
