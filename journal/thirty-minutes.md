# Thirty minutes on three small nodes

**8M vehicles had every alert within 2 s for 30 minutes, through the backlog and the coordinator's death. By the letter they did not hold:** 4 of 1.81 billion timely fixes were late, in a stall of the shared disk.
`verify` found no difference in the last seven minutes, with the outage and the kill, but was stopped before its verdict.
12M failed within 15 minutes. 10M was not run.

## Method

Three nodes have two pinned cores and 6,553 MiB each, with TLS and fsync. The generator has four more cores. The machine is a virtual AMD EPYC with 32 cores, on a shared host.
**Builds and other clusters kept 8 to 20 of the other cores busy, and all wrote to one virtual disk.** A separate probe timed a small fsync five times a second, from the 13th minute of the first run on.

    scripts/bench-capacity.py backlog target/release/convoy --vehicles 8000000 --seed 61 \
        --retain 10min --expire-after-s 1320 --warm-up-s 0 --healthy-s 1660 --down-s 40 --back-s 60 --verify

There is no warm-up, so every slice is judged. The outage begins at 27:40, and the coordinator is killed at 28:25 and started again 40 s later.

| run | fleet | build | seed | outcome |
|---|---|---|---|---|
| 1 | 12M | `dd199e02`, incremental | 53 | It failed, and was stopped after 15.5 minutes, at the 45 GB of disk that it had been given. |
| 2 | 8M | the same | 59 | Its alerts were in time, and no fix was given up. It reached those 45 GB 35 s before its end, and was stopped, so there was no report and no `verify`. Its fixes had expired at minute 17.5. |
| 3 | 8M | `3d8a0a03`, not incremental | 61 | The command above. |

**Why fixes expire only once.** A merged file may span a sixteenth of the time that is kept. So once a period of ten minutes has deleted anything, history is merged no more, and the run would be too easy.
And `verify` needs nine minutes of fixes before its first slice. So run 3 merged all of its history in three waves, expired all but ten minutes at 23:30, and kept the rest. **No merge ran during the kill.**

## 8M vehicles

| run 3, by minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|
| median alert, by the cluster's clock, ms | 247 | 366 | 364 | 445 | 379 | 366 |
| slowest, ms | 840 | 486 | 1,661 | 940 | 689 | 1,148 |
| cores in use while all three ran, of 6 | 1.65 | 2.13 | 1.99 | 2.49 | 2.52 | 2.34 |
| largest node, MiB | 3,380 | 3,779 | 4,017 | 4,035 | 4,152 | 4,621 |
| route model, MiB | 0 | 0 | 13 | 62 | 135 | 197 |
| trips that it can score | 0 | 0 | 0.1% | 1.2% | 4.0% | **7.5%** |
| most on the three disks, GiB | 13 | 27 | 28 | 34 | 42 | 35 |
| the six cores' wait for the host, s | 28 | 54 | 44 | 145 | 20 | 26 |
| *run 2: slowest alert, ms* | 784 | 404 | 410 | 505 | 380 | 1,073 |
| *run 2: cores in use* | 1.65 | 2.03 | 1.85 | 2.09 | 2.10 | 2.20 |
| *run 2: wait for the host, s* | 11 | 8 | 3 | 2 | 2 | 1 |

| run 3, as the client saw it | | goal |
|---|---|---|
| 180 slices' alerts: median; slowest, ms | 464; 1,823 | 2 s: met |
| the kill's slice; the slowest after it, ms | 1,225; 707 | 2 s: met. 1 s: **missed** |
| fixes saved; given up | 1,810,081,889; none | met |
| timely fixes that were late | **4** | none: **missed** |
| planted convoys; near misses | all 123 reported once; none of 74 | met |
| acknowledgements: typical; 99th percentile; slowest, ms | 53; 730; 7,414 | |
| the same in the backlog | 132; 1,552; 1,865 | |
| CPU a point, healthy, with merges | 2,168 ns | |
| cores in use with one down, of 4 | 2.20 | |
| largest node: healthy; at most, MiB | 4,288; 4,621 | 6,553: met |
| the returning node is ready, s | 19.8 | 10: **missed** |

- **The four late fixes came at minute 14.** For about 8 s the probe's fsync took 0.3 to 1.6 s, and 800,000 fixes were tried again. We did not trace the four. Run 2 had no late fix before the outage. The backlog's other 788,000 had not been sent a second before their close.
- **The slowest alert** came in ten seconds in which the host withheld 10 of the nodes' 60 core-seconds. The next slowest, 1,563 ms, was the slice in which the fleet's groups are first reported, all at once.
- **Alerts did not slow down as the run aged.** In run 2, which the host left alone, the median stayed at 328 to 341 ms from minute 5 on.
- **Memory grew by about 500 MiB from minute 10 to 28,** of which the route model is 190. That was still growing by 13 MiB a minute, and may reach 768 MiB. Every three minutes, each node rises by 200 to 400 MiB for a minute, as alerts are filed.
- **A profile of run 2 at minute 23 was flat.** `memmove` had 6.6%, the kernel 16%, and the functions of routes 11%. Nothing new had grown.
- **A fix takes 9.3 bytes on each copy, and about 6.6 once merged.** All shards come due together, every six minutes. A wave lasts a minute, takes about 0.3 cores on each node, and needs 3 GiB more of each disk until its inputs are deleted.

## The check of the events

**`verify` was stopped after 27 minutes, before its verdict.** It ends at the first difference, and had found none. It had taken in all 1,043,425,642 retained fixes, and was in the nine slices that closed after the load.
From its progress we infer that it had compared the group events and warnings of the 45 slices that closed from 22:35 to the load's end, which include the outage, the kill and the return.
It should have compared route and pace events from about 24:00 on, from the cluster's own checkpoint, but says so only at its end. It had not yet compared the three nodes' feeds with each other.

The first 23 minutes' events were **not compared**, since their fixes had expired. The planted convoys cover the whole run.
`verify` also lacked the 30 minutes that it needs to know every cut. That could only have shown a false difference. With 200,000 vehicles, `scan` gave the same 115,000 events from nine minutes of warm-up as from the whole file.

**`verify` is slower than the load.** We restarted it by hand with 14 cores, and it took 16 s for each slice of 10 s, and 8.6 GB. We had planned on half of that, from a rehearsal that was too short to have groups.
In a profile of 12 s, half of the time was on one thread, mostly in hashing the IDs of groups' members to find heirs. That is where a speed-up should begin.

## What stops the next size

Run 1 had 12M. Its warm-up was not judged, so its times are the cluster's own.

| minute | slowest alert | what happened |
|---|---|---|
| undisturbed | 0.55 to 0.85 s | It used 2.5 to 3.0 of the 6 cores, and up to 4 while merging. |
| 4.5 and 8.5 | 2.9 and 2.8 s | The nodes said that their disks were 2 and 8.5 s behind. The generator gave up 5.7M fixes. |
| 13 | 11.6 s | For 40 s the probe's fsync took up to 4 s, while a cluster of 18M wrote beside ours. 36M fixes were given up. |
| 14 to 15.5 | 8.0 s | The disk was well again, but the nodes used 5.5 cores, and clustering took 0.6 to 1.3 s in place of 0.2. |

The last row is not explained. The wait for the host had risen, and the nodes were within 7% of their memory. From its middle on they also expired fixes and took a checkpoint of routes. We have no profile of it.

- **The disk failed 12M here.** A copy writes 43 bytes a fix with merges, so three nodes of 12M write about 190 MB/s. This disk stalled when all its users together wrote about 300. Three machines would each write a third of that to a disk of their own.
- **Memory would be next.** With no node down and a model of under 20 MiB, the largest node reached 5,948 MiB before the long stall, and 6,205 after it. Run 3's peak, less the model and 192 MiB that are set aside, is 555 bytes a vehicle.
  By that rule 12M need 6,740 MiB with this model, 10M need 5,680, and **10.5M fit with a full one.** Those are estimates, and too high by whatever the allocator would give back near the limit.
- **16M is refused:** a vehicle [reserves 440 bytes](resident-bytes.md), so 15.1M are let in. By the rule above they would need 8,860 MiB. They would also need 4.4 cores while a node is down, and have 4.

The reserve was set by runs of six minutes, whose peak by the same rule was 481 bytes. So a fleet that is let in may still not hold.

## What failed

- **A faster `verify`.** At 1.5M vehicles, a fifth of its time was in the R-tree's iterator. The tree's own walk, with the trips' views taken in parallel, saved nothing: `reference` took 63.9, 59.6 and 63.6 s of CPU against 64.0, 62.0 and 62.9, in pairs that ran at once. It was dropped.
- **The disk's budget.** We had counted 10 bytes a fix, and left out the logs, the checkpoints and the merges' inputs. That ended two runs.
- **Checking routes under a short retention** mostly compared none. That was [N935](bugs/N935-checkpoint-of-routes-lapses-early.md), which is fixed.

## Next

Run 8M and then 10M with nothing else on the disk. Then find out what the allocator keeps after alerts are filed, since the peaks there decide what fits.
