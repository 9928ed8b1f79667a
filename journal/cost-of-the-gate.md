# What the fixes of the gate cost

The alarm ledger, the rule on silence, the table of sleepers and a triage that always runs were built for right answers, and none for speed. This is their cost together.
What each costs alone has not been measured at this size.

    scripts/bench-capacity.py cost target/release/convoy --seed 5 --warm-up-s 130 --healthy-s 40 --down-s 40 --back-s 30

That is 2 million vehicles on three nodes of two pinned cores, with the coordinator killed. The two commits ran in turn on a quiet 32-core machine, and no run was discarded.
`eec9316c` still has [the sifting of late repeats](expired-repeats.md), which was then undone. These runs had no late fixes for it to sift.

| | 0.6.1 (`7fad8ab7`) | `eec9316c` |
|---|---|---|
| CPU a point, healthy, ns | 3,144, 3,001, 3,087 | 3,321, 3,385, 3,503 |
| largest node, healthy, MiB | 1,067, 1,094, 1,083 | 1,092, 1,079, 1,086 |
| largest node after the restart, MiB | 1,173, 1,165, 1,159 | 1,242, 1,216, 1,226 |
| slowest alert, ms | 490, 432, 451 | 511, 487, 471 |
| acknowledgement at the 99th percentile, ms | 80, 85, 80 | 87, 87, 87 |
| the returning node is ready, s | 5.4, 5.1, 5.4 | 6.2, 6.2, 6.2 |
| cores in all, once it is | 0.77, 0.78, 0.85 | 1.07, 1.00, 0.99 |

So a point costs 10% more by the medians, and the ranges do not overlap. All six runs held, with no fix late or given up. Only the planted convoys were checked, and not every event against the reference.
The route model stayed empty.

[A later profile](the-young-archive.md#what-version-5-had-added) shares it out. By reading, three things are new for a fleet without guards: triage's work on each slice, the ledger's reading of each shard's archive files after each seal, and a pass over every vehicle for the sleepers.
