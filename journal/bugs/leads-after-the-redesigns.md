# Leads after the redesigns since 0.5.0

State: open. None has been confirmed as a fault.

All were seen on a machine whose load was 80 to 180 on 32 cores.

| lead | how it was seen | next step |
|---|---|---|
| `verify` says "nothing to verify" for about six minutes after an erasure. | A tester. | Say when it can begin. |
| A late row is logged twice, so a cluster that is short of CPU holds more write-ahead log. | A script that fills disks could no longer set its scene. | Measure it with the cost of a point. |
| No test has the bound of 2M lost trips, a coordinator's death as the cluster version rises, or a collision of digests on a node. | [The review of changed tests](../changed-tests-0.6.0.md). | Write them. |
| An erasure deletes an object before its rewritten form is uploaded, so a cluster that is lost in between spoils earlier backups. | By reading. | Write the test. |
| A new shard's log needs all its nodes to start. If one dies for good just then, the split may wait for an operator. | By reading. | Write the test. |
| `nearby` joins each shard's contacts, so one across a move, or of late and timely fixes, may come in two parts. | By reading. | Write the test. |
| `moves::a_copy_that_is_wanted_again_is_not_deleted_once_it_votes` failed. | Seed 30 on `f1a68783`. Seeds 0 to 200 pass on `e0692f83`, though nothing was mended. | Find the cause on the old commit. |
| The first write after a resting leader is paused took 0.34 and 0.69 s, where it took 0.17 and 0.32 s. | Two runs each. | See whether the call is relayed to the old leader. |
| A leaderless shard still raises the calls 2.4 times, where N26's script allows 2. | One run. | Count the calls by kind. |
| No test splits a folder of 0.5.0, starts a shard empty during a handover, or runs `scan --plans`. The profile `dist` has never been built. | | Do those. |
| `slow-network-in-spells` stalled ingest for 3.4 s with the coordinator at 250 kbit/s, which is over its limit. | One run, beside a build and a second fault runner. | Repeat it with other seeds. |
