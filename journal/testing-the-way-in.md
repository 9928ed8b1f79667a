# Testing the way in

A model that wrote none of it read the changes to [the way in](the-way-in.md) and [the senders](senders-deal.md) since `3bd1bf76`, and ran the real programs against them.
**No acknowledged position was lost, no status was wrong, and no SOS came under two IDs.** All ran on three shared cores of a machine at a load of 40 to 260.

## What ran

| subject | build | run | result |
|---|---|---|---|
| faults | `8f045ca5` | 11 scenarios, untimed: the three of power loss, two of full disks, `sos`, `split-and-merge`, and pause, cut, mute and deaf at random | all passed |
| Do power cuts see the log's vectored writes? | `8f045ca5` | `power-loss-mid-sync`, with a preloaded `fdatasync` that skips only the log's files | it failed, as it must, with 5,700 to 7,000 writes undone a node |
| direct writes | `direct.rs` alone | 12 lengths from 0 to 5 MiB, with 1 and 2 MiB and a byte either side, on disk and tmpfs, and with a size limit inside a piece | the same bytes, or an error at the limit |
| dealing | `8f045ca5` on tmpfs; `27a34d82`; `db858c1e` | Five `send`s at once, in batches of 7,000: all URLs, two URLs, a TCP balancer, a tenant, and another build. Two kills, a pause, a kill of all, and a merge to 9 shards or a split to 20. In the second run, four were 0.6.1's. | each time the export was the 980,000 rows sent, and 420 presses had 420 IDs at a webhook |
| the new `send`, 0.6.1's nodes | `db858c1e` | the same without alarms or a split | the export was the rows sent |
| `sim` and the MQTT bridge | `db858c1e` | two kills, a pause and a split | the bridge's 192,000 rows and 48 presses, once each; `sim`'s 1,187,826 by count; `verify` passed |
| single positions | `db858c1e` against `3bd1bf76` | about 550 good and bad requests to OsmAnd, Traccar and `/v1/positions`, without keys and with five kinds of credentials | the same statuses, headers and bodies, but for ages in seconds |
| [N781](bugs/N781-restart-after-a-flood-refuses-a-steady-token.md) | `27a34d82` | its steps | all saved; `3bd1bf76` fell to 74% |

A stream's `state` tells an ingest token only the node's ranges of hashes, and a tenant its own prefix. A token without `ingest` gets 403.

## Noticing a silent peer

These are ms from a pause or a cut until a survivor logs `peer is down`, 32 readings each. No live peer was taken for silent.

| | `3bd1bf76`: median | worst | `27a34d82`: median | worst |
|---|---|---|---|---|
| idle | 315 | 611 | 356 | 641 |
| 50,000 fixes a second | 312 | 619 | 329 | 605 |

So trusted notes cost about 40 ms when idle. Under load, a batch for all shards was saved within 400 ms in both builds.
In an earlier trial, on `27a34d82`, neither survivor had logged one pause after 2.5 s. The cluster was idle and 8 s old, and the logs were not kept.
It did not recur in 25 first pauses of new clusters. A peer's leeway after a starved start, up to 1.8 s, is a guess at the cause.

## Found

- Two of the four planted bugs in `crates/faults/mutants` no longer applied, already in 0.6.1. They are renewed. With both in one build, each one's scenario reported its promise broken.
- The new `send` stops at its first alarm against 0.6.1's nodes, as the changelog warns. With `--body csv` or `json-lines` those nodes take it, and store `other|sos`. `3bd1bf76` does the same.

## The simulation's bound for inline work

`2c564e7e` keeps 2,048 in the simulation, and an entry's cost is reckoned as before. So `open_f221_*` means what it did. This is by reading.
Both branches run the same closure, and both are simulated. Only real threads run work of 2,049 to 8,192 fixes inline, and no test bounds how long that holds a heartbeat up.
The simulation also never reaches the log's shortcut for an empty sync (`is_settled`), vectored writes or direct writes.

## Not reached

A power cut or a really full disk during a direct write, the Kafka bridge, `bench`, and more than three nodes outside the scenarios.
