# What bounds a slice's work in triage

Webhooks wait for triage, and one thread runs it. Independent testers (models) stalled it in six ways, each within the manual's limits: [N1040](bugs/N1040-one-large-alert-stops-triage.md), [N1041](bugs/N1041-a-fast-tracker-stalls-triage.md), [N1042](bugs/N1042-a-detailed-zone-stalls-triage.md), [N1043](bugs/N1043-watched-trucks-in-a-hot-spot-stall-ingest.md), [N1044](bugs/N1044-fast-watched-trackers-pass-memory.md) and [N1046](bugs/N1046-ten-plans-pass-memory.md).
Each limit had been tried alone at most, and the costs multiplied: fixes × fixes × edges, or trucks × crowd.

Every bound here is a count, and never a time, so `scan` and `verify` still find what a cluster does. The options that lost were weighed by reasoning, and none was built.

## Thinning

Each second of the clock keeps its first fix. The clock's seconds, and not the time since the last fix kept, make the choice the same wherever a question's window begins.
The first fix alone would lose three things:

| lost | so it also keeps |
|---|---|
| the last fix before a silence, which dates and names that alert; and every other fix of a tracker whose seconds are uneven | a second's last fix, if no other follows for 750 ms |
| one of two trackers with one ID, or the true fix after a wild one | the outermost fix, if it is over 100 m from the first |
| the rule for twins, when two trackers take turns to begin a second: A B, B A, A B has no fix between two of the other's | then that second's last fix too |

The third was seen only while writing a test of twins on a thinned track. Twins that swap their order exactly at every second's end would still pass for jumps that are undone.

The outermost is chosen among a second's four extremes of latitude and longitude, and not among all its fixes. Those six candidates can be kept up as the archive's blocks come in any order, so its reader need not hold an hour of 1,000 fixes a second.

Half a second, as routes use, would have left 80% of the fixes of 100,000 trucks at the brief's load.

## The evidence's memory

Thinned, 100,000 trucks still have 9.5 million fixes in each slice's evidence. Packed, that is 64 MiB. Judging them in batches would have needed no packing, but the silences' outages need all vehicles' pulses before any is judged.

## Zones and corridors

`rstar` was in use already, and leaves the exact test in our integers, so no answer on a border changes. An index alone is too slow: a truck at a fix a second asks about 45 places for each fix.
So a vehicle's answers are remembered for its slice, and one serves a whole track that no edge comes near. A raster of our own would have been faster than the tree, but would still have needed that memo.

## Tails

A cap on all looks alone would let one port use them up, and a cap for each square alone leaves the sum unbounded. So there are both.
Skipping every truck that has many vehicles behind it needs the very count that costs the time.
Wherever there is a cap, the service's trucks go before those that only a tenant guards.

## The benchmark

`dispatch/src/rules/limits_bench.rs` runs the real rules and machine for twelve slices. Each cell has the worst slice at a tenth of the case's first number, and then in full. The shards' time is that of all together, on one thread.
It is one run, on a machine that was busy with builds, so the times are on the slow side.

| case | coordinator, s | shards, s | answer, MiB | state, MiB |
|---|---|---|---|---|
| 100,000 watched, a fix in 8 s | 0.08; 0.68 | 0.05; 0.44 | 0.98; 9.81 | 0.46; 4.70 |
| 100,000 watched, 2.5 fixes a second | 0.14; 1.45 | 0.25; 2.64 | 6.41; 64.08 | 0.46; 4.69 |
| 100,000 watched, IDs of 128 bytes, in one group | 0.13; 1.23 | 0.06; 0.57 | 2.14; 21.35 | 1.63; 16.74 |
| 40,000 watched in 2 km | 0.07; 0.31 | 0.08; 0.80 | 0.37; 3.72 | 2.62; 5.20 |
| 100,000 watched in 30 km | 0.06; 0.85 | 0.06; 2.04 | 0.98; 9.78 | 1.17; 9.27 |
| 1,000 fixes a second, 100 trucks in a zone of 10,000 | 0.00; 0.00 | 0.03; 0.26 | 0.06; 0.06 | 0.01; 0.01 |
| 10,000 positions in the secure zone of 100,000 trucks | 1.07; 0.79 | 0.55; 0.42 | 9.78; 9.78 | 6.75; 6.75 |
| 10,000 positions in a risk zone among 100,000 trucks | 1.27; 1.61 | 0.50; 0.57 | 9.78; 9.78 | 12.24; 12.24 |
| 40,000 at a fix a second, in a port's secure zone of 10,000 | 0.11; 1.10 | 0.11; 1.01 | 2.54; 25.36 | 2.61; 6.11 |
| 10,000 risk zones of 50, among 100,000 trucks | 0.84; 1.00 | 0.46; 0.44 | 9.81; 9.81 | 4.75; 5.22 |
| 100 secure zones in the plans of 100,000 trucks | 1.33; 10.07 | 0.42; 0.57 | 9.81; 9.81 | 4.70; 4.71 |
| 10,000 plans of 10 trucks and 50 positions | 0.17; 1.78 | 0.05; 0.75 | 0.98; 9.78 | 2.77; 29.61 |
| 10,000 positions in the corridor of 100,000 trucks | 2.03; 2.15 | 1.03; 1.08 | 9.78; 9.78 | 29.61; 29.61 |
| 25,000 positions of a tenant, wound just round its 100 fast trucks | 0.11; 1.05 | 0.00; 0.00 | 0.06; 0.06 | 0.03; 0.03 |
| 200 plans of a tenant, for each of its 10 fast trucks | 0.00; 0.02 | 0.00; 0.00 | 0.01; 0.01 | 0.00; 0.00 |
| 2,000 of a tenant that jump 400 km, among 10,000 risk zones | 0.02; 0.17 | 0.01; 0.07 | 0.36; 3.65 | 0.07; 0.73 |
| 2,000 fast trucks of a tenant on one block | 0.01; 0.04 | 0.01; 0.09 | 0.13; 1.28 | 0.26; 0.97 |

A slice has 10 s. Only the plans of 100 zones took that long, since each truck asked about every zone. The memo now passes over those that are far away.
With that, and with the new definition of inside, the case took 1.18 and 6.75 s. Another run, beside other tests on the same cores, took 11.89 s. Over a third of it compares zones' IDs, which numbers would spare.

The shards' time for 100,000 in 30 km grows 34 times, since both the looks and the vehicles behind each grow until the caps hold. It is 2 s, which the shards share.
The tenant's wound route is [N1048](bugs/N1048-a-wound-route-defeats-the-index.md). `triage/tests/guard/costs.rs` guards the worst cases by counted work.

It leaves out the network, the checkpoint, the archive and the webhooks, and whatever needs over two minutes to begin, such as lonely stops. Beside the watched trucks it has no other fleet.
On three nodes of 1 GiB, 100,000 watched trucks at 250,000 fixes a second went through a stop of all nodes for 40 s. Triage caught up from five slices behind in 30 s, and the peak was 1,036 MiB.
