# Reads that go on without a shard

**The problem.** With two of nine machines down, two thirds of the fleet was still saved. But the map and the search by ID gave 503 for everybody after 3 s, and `nearby` waited for 15 minutes.
Each asked all shards and failed with the first that did. The map also [miscounted while shards moved](bugs/N760-map-miscounts-while-shards-move.md). Both had one cause: an answer did not say which vehicles it was about.

**Now** a shard's answer names its ranges of hashes. The caller adds those up, and what is not covered is the answer's `missing_share`. A range that counts twice, or is missing although both of its shards answered, is on its way, so the caller asks again for up to 2 s.

## When is a shard absent?

| option | why not |
|---|---|
| A deadline on the read | `nearby` may rightly take minutes, and a map's snapshot a second on a busy node. A healthy cluster would give partial answers under load. |
| The topology's list of nodes that are down | It needs the coordinator, and does not know of a log that waits for a pair or for `trust-disk`. |
| A roll call before each read | One more round trip for every healthy read, and it misses a death during a long search. |
| **A cheap call beside a read that lasts over 100 ms** | Chosen. The shard is absent if no copy would serve that call for 0.7 s, or 1.5 s for `nearby`. A copy that is only slow still counts as there. |

A map may ask twice, for the overview and for a closer view, so its wait is under half of the 2 s that it has. A failover that takes longer gives one partial map, which says so.

`nearby` reads history, which a shard keeps after its ranges have left. So its share counts every range that an absent shard has ever held, and is an upper bound.

## What else was needed

The console renewed its map with each published slice, and the node kept its overview until the next. No slice is published while a shard has no leader, so the map would have stood still. Both now also go by the clock.

## Not done

Healthy shards still refuse fixes after 5 to 60 minutes of such an outage, since overdue slices are kept in memory and not read back from the archive.
