# Nine machines in three zones

## The questions

Eight million vehicles [hold](half-the-cost.md#one-run-with-its-events-checked) on three nodes of two cores, on one 32-core machine. That leaves two questions which one machine cannot answer.

1. **Do nine machines of two cores, in three zones, hold 24 million vehicles?** They have TLS and fsync, and the coordinator's zone dies in a carrier's backlog. If not, what do they hold, and why?
   On one machine the nodes share a page cache, a disk and the processor's caches, and their messages cross no network.
2. **Is every acknowledged position still there after two machines lose power under load, and are the events the reference's?** The new archive's syncs have met only kills on real processes, and a kill keeps the page cache.
   The two must share logs, so that together they are a majority.

The smallest cluster that answers both is those nine machines, and the fewest cores that can make the load.

## The answers

1. **No. 24M collapsed before any fault, and the largest fleet that held was 8M,** which three nodes hold on one machine. 10M and 12M had every alert within 2 s, but some timely fixes were late.
   The coordinator's machine is the first to run out of CPU, and two fifths of the machines' CPU went to work outside the nodes, such as their network's tunnel.
2. **Yes.** After two power cuts, all 152 million acknowledged positions were in the export, and the events equalled the reference's.

Each size ran once, and no run was discarded.

## Method

The build was a plain `cargo build --release` of `6129f7f0`, whose Rust is that of `dd199e02`. So it lacks the last changes before 0.7.0. Every machine ran [`scripts/bench-zones.py`](../scripts/bench-zones.py):

    scripts/bench-zones.py backlog convoy --zone a1,a2,a3 --zone b1,b2,b3 --zone c1,c2,c3 --senders s1,s2 \
        --keys keys --folder run --start "$START" --vehicles 24000000 --seed 61 --host "$HOST"

The nodes were virtual AMD EPYC machines of 2 cores and 8 GiB, and the two senders had 8 and 6 cores. We held those 32 cores for 52 minutes, which is **27.7 core-hours**.
The zones were labels. A round trip between any two machines took 1.4 to 3.4 ms, so we added no delay. An fsync took 0.3 to 0.8 ms.

- **The network is a tunnel that runs on the nodes' own cores,** with packets of 60,000 bytes. A network card would cost less.
- **The machines differ.** One Python loop took 0.57 to 1.10 s on them. Their hosts also took time away, which the tables call *stolen*.
- **No trip's route was scored: the share was 0% in every run.** Trips were followed, but in seven minutes the model learns too little to judge one. So the target's "routes scored throughout" was not tested, and no route event was compared.

The load runs for 320 s. Then 40% of the fleet is out of reach for 40 s, and sends its backlog in 10 s. Halfway through that, 50 ms before a close, the three nodes of the coordinator's zone are killed. They start again 40 s later.
A kill closes their connections, so the others learn of it sooner than of a silent death. The first 290 s are not judged.

24M had the default of 18 shards. The others had `CONVOY_SHARDS=36`, which brings three event partitions, so that one team of nodes does not store every event. We did not measure that change by itself.

## Through a zone's death

| vehicles, and seed | 8M, 64 | 10M, 63 | 12M, 62 | 24M, 61 |
|---|---|---|---|---|
| slowest alert before the death, ms | 566 | 645 | 772 | **14,112** or more |
| the death's slice, ms | 1,091 | 1,767 | 1,836 | **106,321** |
| slowest alert after it, ms | 784 | 991 | 1,132 | **118,862** or more |
| timely fixes late | none | **315** | **9,079** | not known |
| fixes given up | none | none | none | **337 million** |
| acknowledgements, typical, ms | 62 | 67 | 76 | |
| in the backlog: typical, and at most, ms | 195; 2,755 | 1,000; 4,366 | 1,414; 9,077 | |
| CPU a point, healthy: the nodes, ns | 3,080 | 2,850 | 2,800 | |
| the same for their whole machines, ns | 5,270 | 4,810 | 4,640 | |
| cores in the 10 s after the death: the new coordinator's machine, and stolen | 1.48; 0.15 | 1.53; 0.17 | 1.72; 0.26 | |
| the other five machines | 0.90 to 1.12 | 1.06 to 1.26 | 1.17 to 1.24 | |
| largest node, MiB | 1,707 | 2,033 | 2,570 | 6,542 |
| the zone's last node is ready, s | 11.9 | 13.7 | 18.6 | over 39 |
| planted convoys | all 32 found | all 32 found | all 34 found | not known |
| events | equal the reference's | not compared | not compared | not compared |
| holds | **yes** | no | no | no |

Acknowledgements are those of the slower sender. At 8M, `verify` found that 431,509,010 fixes give the cluster's 1,018,569 events. It took 14 minutes and 8 GiB on eight cores.
We ended the 24M run 100 s after its load, before the generator had reported. So its waits are the coordinators' own figures, for those slices that their status and logs showed.

### What stops 10M and 12M

- **One machine is full while five are not.** At 12M, the new coordinator's machine had almost no idle time for 15 s, and then handed its leads over. The other five survivors had a third of their cores free.
  The control log's nodes hold a full share of the shards as well, and are [spared that](../docs/internals/architecture.md#what-is-stored) only from 16 teams on. We took no profile, so we cannot say how much of the extra work was coordination, and how much was leads that it had inherited.
- **The backlog then waits for over a second,** so fixes that were sent a second before their close miss it. That is [K22](bugs/K22-backlog-makes-fixes-late.md).
- **A point costs 2.6 to 3 times the 1,773 ns that it costs on one machine.** Two fifths of it are spent outside the node's process, which we take to be the tunnel and the kernel's network. The rest may be slower cores, more peers and more shards. We did not separate those.

Memory, disks and the senders were no limit. So these figures understate what machines with network cards would hold, by an amount that we have not measured.

### What stops 24M

While the fleet first connected, nodes took each other for dead, two slices took 3.4 and 4.5 s, and 18 million fixes of one sender were tried again. From 145 to 225 s, the cluster took all 3M points/s and published each slice in 0.44 to 0.85 s. Three machines without the control log, which we sampled, used one core each.

At 235 s the first groups had lasted long enough to be reported. The whole fleet starts at once, so they all came in one slice, with 399,565 events. It took 5.7 s, of which 1.3 went to `nominate`, 1.4 to `recall` and 1.3 to `publish`.
**The cluster never caught up.** It saved about 1.3M points/s from then on, even while the carrier's outage lightened the load. Alerts were 14 s late before the zone died, and two minutes late after it. That is [N940](bugs/N940-overload-feeds-itself-on-nine-machines.md).

Three things may have made this run worse than it need be. A real fleet does not form all its groups in one slice. There were no event partitions. And the first coordinator's host stole about 0.9 of its two cores from 140 to 320 s.
We did not run it again with 36 shards, since 12M already failed with them. Machines that are half busy also have no room for a backlog of nearly three times the rate.

That slice of first groups troubled smaller fleets too, within the warm-up. At 8M and 12M the coordinator was silent for over 300 ms then, and lost its lead. It was the machine with the busy host, and we do not know which of the two was the cause.

## The power cut

    scripts/bench-zones.py power convoy ... --vehicles 3000000 --seed 65 --warm-up-s 200 --healthy-s 10 --down-s 160 --back-s 30 --verify

A third copy would mend what two machines lose, and hide a missing sync. So the third zone was killed first, at 215 s. From then on, the two machines had the only current copies of the control log and of six shards.
They lost power together at 296 s and again at 349 s, and started again after 6 s each time. A shard writes a checkpoint and an archive file each minute, and cuts its log, so the first cut waited 81 s for all to have done that without the third zone. Groups were being reported by then.

| | acknowledged | in `export --late` |
|---|---|---|
| the load, by its count | 150,575,989 | 150,575,989 |
| probes, each by its ID, time and place | 1,529,261 | all, once and unaltered |

A tenth of the probes were five minutes old, for the archive of late positions. The export also had 315 probes that were sent but not acknowledged, which is allowed. `verify` passed: 151,931,925 fixes give the cluster's 428,101 events.
No node found a damaged file, and no operator's order was needed. The two cuts delayed alerts by at most 3.5 and 12.3 s. The machines also served the 8M run's `verify`, and the second cut restarted those nodes too, so these times say little.

**Would a missing sync have shown?** A second cluster of 100,000 vehicles ran on the same machines, with `fsync` and `fdatasync` replaced by functions that do nothing. After the same cuts, both nodes found even their five-minute-old file `identity` damaged, and that cluster never served again.
The comparison was tried on one machine, with two disks put back by 4 s, which is [outside the fault model](../docs/guarantees.md#the-fault-model). It reported 8,527 probes and 8,623 other fixes lost.

**What this cut cannot show.** It drops unsynced writes from the page cache, and the machine does not boot. Any fsync saves all new names, so a missing sync of a folder would pass. Direct writes always survive it, so of a large archive file only the last part, of under 1 MiB, was at risk.
The load was 3M vehicles, since heavy writing saves data early.

## What to try next

1. Profile the new coordinator in the backlog. If coordination is the cost, give the control log's nodes fewer shards.
2. Start 24M by degrees and with event partitions, to tell the limit of its steady state from that of its first slice of groups.
3. Repeat on machines with network cards, for 30 minutes, so that routes are scored.
