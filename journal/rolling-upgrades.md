# Rolling upgrades

## The problem

Up to 0.3.0, nodes refused each other on any difference in their messages, and every release had one. So an
upgrade stopped the whole cluster. A stop of 90 s at 250,000 vehicles turned 1.5 million positions into `late`.
Messages are not the only trouble: two copies that apply a log by different rules diverge, and a slice that is
run again under another rule gives other alerts.

## The design

It follows CockroachDB's cluster version and Kafka's `metadata.version`. One number in the control log stands for
messages, stored forms and rules, and each build speaks a range of them. The number lives in the charter, where
each change names its first slice. `node/src/cluster/version.rs` has the steps.

- **The first slice** is the second after the last settled one. The next may be under way, but the one after it
  begins only with a later entry of the same log. The state machine checks this when it applies the change, since the
  proposal may have been slow. The coordinator puts the slice's version in the layout, so a worker whose
  copy of the charter is behind still uses the right rule.
- **Going back races with the rise.** A node can report the new build, be stopped, and get the old one, all before the
  coordinator commits. It would then meet entries that it cannot decode, and two such nodes stop a shard. So each node first
  saves a promise, which an older build refuses to start on, and the version rises only on every member's promise. A node that
  goes back just in time has not promised, and the version stays.
- **A node without a promise**, such as one with an empty disk, is turned away by its peers: each call's head
  has the newest version that the caller speaks. That answer needs no other format to be readable.

## Options that lost

| option | why not |
|---|---|
| Agree on a version for each connection | It covers messages, but not a log entry, which is read later and by other nodes. |
| Self-describing formats, such as Protocol Buffers | An old node would skip a new field and diverge in silence. Rules would still need a switch. |
| Rise on heartbeats alone | It has the race above. |
| A command that finishes the upgrade, as in Kafka | It is a step to forget, which then blocks the next upgrade. Leaving one node on the old release holds the version just as well. |
| Keep the promises in the log, so that they can be withdrawn | It only helps in the fraction of a second in which some nodes have promised and another goes back. Those nodes then cannot go back, but the cluster runs on. |
| A cargo feature for the second build | It would put test code in the product's enums. A patch leaves none, and fails loudly when it no longer fits. |

## What is not covered

A node whose disk is rolled back to before its promise, and which is also given the old build, passes its own check. Its
first call is refused and it stops, but a new log entry may reach it first, and it then stops on that with a less clear message.
Nothing but review and `scripts/check-upgrade` stops a contributor from changing a released form in place.

## Measurements

All were taken on one busy shared machine, with three nodes.

`scripts/check-upgrade` takes 96 s with 2,000 vehicles. All 98,228 acknowledged fixes were stored, and `verify` agreed on 48 slices,
through a node going back, a node down, and the coordinator killed at the first promise. With `UNGATED=1`, which sends and logs
the new things at once, the old node panics at the first new entry and the script fails. So the two builds do differ.

The last upgrade with a full stop is that from 0.3.0. With 250,000 vehicles, a seeded route model, a webhook and an action, it took 4.2 s
from SIGTERM until the cluster was whole, of which 1.9 s went on stopping. All 9,900,991 acknowledged fixes were stored, and none was `late`.
`verify --no-routes` agreed on all 37 slices and 26,112 events, and the webhook missed no new alert and got no event twice. An earlier
run, on a busier machine, took 4.4 s and left 22 of 13 million fixes `late`.
