# Testing the second pipeline

A model that had written none of it tested the changes from `3bd1bf76` to `db858c1e`: merges in place, the line index, receipts in runs, the sleepers' table,
amendments by revised keys, trips changed in place, and a route model that gives up districts. It read the core of those diffs, and ran the real programs. **It found no wrong answer, loss or crash.**

## Traffic

A generator written for this put parties of 1 to 60 vehicles on shared roads from seven depots, of which two are at the antimeridian and one at 84.5° north. It had trackers at 0.25 to 60 s,
wild and stuck fixes, pinned trackers, gaps, IDs of 2 to over 100 bytes with UUIDs among them, speeds and headings, repeats and conflicts, backlogs newest first,
fixes within 1.5 s of their close, and trips of over 750 km. `convoy sim` added its presets, with up to 250,000 vehicles.

## Files

On `8f045ca5`, `scan` on one and on three threads gave the bytes of `reference` and of `3bd1bf76`'s `scan`, on seven files and under five further sets of settings. Those had slices of 1 to 60 s,
and lateness and look-back from 0 to 600 s. With `--triage` only the old `scan` could be compared. Ten of the runs were repeated on `db858c1e`. The old build differed only with `route_memory_mib` at 1 or 2.

## Clusters

Each had three or four nodes, and a fault or an order about every ten seconds: a kill near a close, of any node or of the coordinator, a split or a merge, and in some a pause or a kill of all.
Three senders recorded each row's answer. In all nine runs, the export had every saved fix once, with its speed and heading, and no other; 2.0M were compared. `export --late` had every kept one, and none of an erased vehicle.

| build | what was special | events that `verify` matched | of routes | of triage |
|---|---|---|---|---|
| `8f045ca5` | all nodes killed, twice or more | 4,049 | 276 | 2,358 |
| `8f045ca5` | a full model, its bound moved between 1 and 64 MiB just before kills | 11,630 | 458 | 2,220 |
| `8f045ca5` | three erasures, the last too late for any slice to be checked | | | |
| `27a34d82` | an early erasure | 1,094 | 38 | |
| `27a34d82` | 60,000 vehicles, with a carrier's outage and backlog | 13,943 | 0 | 1,082 |
| `27a34d82` | slices of 60 s, the long trips, the clock at 80 times | 288 | 30 | 611 |
| `27a34d82` | from 0.6.1 one node at a time, which stops the cluster until the last follows, as the manual says | 0 | | |
| `db858c1e` | from 0.6.1 with a full model, then the bound moved | 4,234 | 204 | |
| `db858c1e` | slices of 3 s | 3,482 | 62 | 1,264 |

## A fleet in one district

A district that alone overfills the model is given up, and then nobody is judged. With 6,000 vehicles and 1,500 depots on a grid of 11 by 7 km, for two hours:

| `route_memory_mib` | trips that could be scored, on average | alerts | before districts: scored | alerts |
|---|---|---|---|---|
| 1 | 11% | 0 | 89% | 289 |
| 2 | 32% | 2 | 90% | 66 |
| 4, 16 | 90% | 48 | 90% | 48 |

That is acceptable: so dense a district fits in 4 MiB, and the default is a quarter of a node's memory. With 1,500 vehicles and 150 depots it fits in 1 MiB.
**But status does not say that districts have been given up.** Only the share that can be scored falls, for ten days, or for three after the bound is raised. A count of them in `routes`, with a warning, would tell the operator what to do.

That was N880. Status now has `routes.districts_given_up`, and a line that names the remedy. It is not among the `problems`, since a large fleet's model is full by design, and the warning would never end.

## The changed test

`bounds::a_full_model_stays_in_its_bound_as_it_learns_and_keeps_a_busy_district_whole` is as strict as the test that it replaced in `60ddc482`, by reading. The range of bytes, the round trip through a checkpoint
and the alert on the busy road are unchanged. Where it required two rare roads to be forgotten, it now requires the one in the busy district to stay, and over 3,000 of the 4,000 others to go.

## Not reached

Clusters of over 65,000 vehicles, network cuts, alarms and guarded vehicles in this traffic, a table of sleepers at its bound, and the ten days after which a district is judged again. Nothing was timed.
