# Leads after the redesigns of recovery, late positions, sending, groups and triage

State: open. None has been confirmed as a fault.

All were seen on a machine whose load was 80 to 180 on 32 cores.

| lead | how it was seen | next step |
|---|---|---|
| `verify` says "nothing to verify" for about six minutes after an erasure. | A tester. | Say when it can begin. |
| A late row is logged twice, so a cluster that is short of CPU holds more write-ahead log. | A script that fills disks could no longer set its scene. | Measure it with the cost of a point. |
| No test has the bound of 2M lost trips, a coordinator's death as the cluster version rises, or a collision of digests on a node. | [The review of changed tests](../changed-tests-0.6.0.md). | Write them. |
