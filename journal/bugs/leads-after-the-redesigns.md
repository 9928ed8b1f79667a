# Leads after the redesigns since 0.5.0

State: those in the first table are open.

All were seen on a machine whose load was 80 to 180 on 32 cores.

| lead | how it was seen | next step |
|---|---|---|
| `verify` says "nothing to verify" for about six minutes after an erasure. | A tester. | Say when it can begin. |
| A late row is logged twice, so a cluster that is short of CPU holds more write-ahead log. | A script that fills disks could no longer set its scene. | Measure it with the cost of a point. |
| No test has the bound of 2M lost trips, a coordinator's death as the cluster version rises, or a collision of digests on a node. | [The review of changed tests](../changed-tests-0.6.0.md). | Write them. |
| The first write after a resting leader is paused took 0.34 and 0.69 s, where it took 0.17 and 0.32 s. | Two runs each. | See whether the call is relayed to the old leader. |
| A leaderless shard still raises the calls 2.4 times, where N26's script allows 2. | One run. | Count the calls by kind. |
| No test runs `scan --plans`. The profile `dist` has never been built. | | Do those. |
| Of three trucks that took one detour together, only the first raised a route alert. | A tester's story. | It may be the rule for closures. Add it to the corpus. |
| Decoding the archive took 19% of a young node's CPU. | One profile, with watched vehicles. | See whether triage's first day causes it. |
| `faults/tests/quick.rs` did not recover in 90 s. | Twice, at a load of 270 to 300, when its own sender was 4 to 38 s behind. It passes on two idle cores. | See whether starved nodes hand their leads round for ever. |

## Settled

Five of the six that came from reading or from one slow run were real.

| lead | outcome |
|---|---|
| An erasure deletes an object too soon. | [Real, and fixed](erasure-deletes-an-object-too-soon.md). |
| An export goes by a stale shard map. | [Real, and fixed](export-by-a-stale-map.md). |
| A new shard's log needs all its nodes. | [Real, and fixed](../moving-ranges.md): one death stopped all alerts. |
| A contact across a move comes in two parts. | [Real, and fixed](../guarding-a-load.md). |
| `slow-network-in-spells` stalled ingest for 3.4 s. | We put it down to load, and [CI then failed](slow-scenarios-failed-in-ci.md) on the same fault. Fixed. |
| A test of moves failed on seed 30. | Status mixed two heartbeats for 54 ms. No copy was deleted. |
