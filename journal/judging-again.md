# Judging again, lingering, and early warnings

**Problem.** The cluster added 0.2 s to an alert, and the rule added far more. With every fix up to 45 s late, 66 to 82% of
true convoys were reported in the slice that completed their 3 minutes. One wrongly reckoned position ended a convoy, hid it
for 3 minutes and renamed it. And a carrier's outage made every convoy "disperse".

## What each change gains

The traffic is SUMO's, on a motorway, a rural road and a Berlin network (© OpenStreetMap contributors). *Six sets* are
the three roads under mild and harsh lateness. *Fresh* are nine harsh samplings of a new simulation, which no choice was tuned on but
that of the lag. Each figure is the worst set's, in percent. *Reborn* counts the true groups that are reported, then are in no group, and then return under a new ID.

| rule | found | on time | precision | reborn | fresh: found | on time | precision | reborn |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 98.3 | 72.2 | 97.1 | 22.1 | 92.2 | 66.1 | 91.6 | 19.1 |
| linger 3 | 98.3 | 72.2 | 97.5 | 22.1 | 92.2 | 66.1 | 91.9 | 16.2 |
| judge again one close later | 99.1 | 89.6 | 96.9 | 25.0 | 98.1 | 84.4 | 94.2 | 20.6 |
| that, and linger 3 | 99.1 | 89.6 | 97.6 | 8.8 | 98.1 | 84.4 | 94.0 | 8.8 |
| **judge again two closes later, and linger 3** | 99.1 | 91.3 | 96.8 | 5.9 | 98.1 | 89.0 | 94.6 | 10.3 |
| the aim | 99 | 92 | 97 | 2 | | | | |

Neither change cures rebirths alone. Without a second judgement, a broken slice stays in the history for 3 minutes, far longer
than a group lingers. Without lingering, the group has ended before its slice is mended.

**The aims are missed**, but for found on the six sets. On time and precision each miss by one group, on one set. Rebirths are within the
aim on four of the six sets, and fail on the rural road, which has 68 groups. The fresh samplings are harder for every rule.

## Where the second judgement runs

A floating-point model had judged slice `n` again at the close of `n + 2`, and used the result at once: 92.2% on time. That
would double the clustering between a close and its alerts. We run it after the alerts are out, on the same sealed input, so it counts one
slice later, which costs 0.9 points. Its labels travel in the slice's outcome, so any copy can repeat it and a restart needs nothing new.

We had guessed that one close of hindsight would do, since it holds 10 s fewer fixes. Two closes gave 1.7 to 4.6 points more on the motorway, for the same CPU.

**It redoes everything, not only what changed.** A changed segment can alter its whole cluster, and 6 to 30% of them change.
Skipping the others needs each slice's segments kept for two closes, 40 bytes a vehicle on each copy, and would save at most the segments'
two fifths of the cost. We did not build it.

## Keeping blocks small

A group and its heirs must meet on one reducer. A slice that is judged again has one label for the old groups and another for the new,
so it leaves the block's digest, and splits the block as the first and last slices do.

A group that lingers may have its members in several blocks. Each member gets a tag, and all blocks with tags are decided as one table.
Blocks now go to reducers by their oldest label, which those members still share. Under a duration of less than 8 slices they
share none, and one reducer takes everything. Cluster version 2 [does without that label](bugs/K24-short-duration-one-reducer.md).

The first tags were seeded hashes of the ID's vehicle, with its slice as the seed. For names of up to three bytes, two IDs then often
collide. The random cases missed that, and the simulated cluster found it.

## Early warnings

A shard cannot tell who is in a set, so it sends an outlook for each moving vehicle that has been clustered for 14 slices.
A vehicle is marked when its set is forming, whether or not a warning went out. So 8 slices of history decide a warning, and `verify` can start anywhere.

A convoy counts as warned of, and a warning as true, if the two share three vehicles within 2 minutes. The lead was 40 s at the median in every set.

| worst of the six sets | convoys warned of: city | other roads | warnings true: city | motorway | rural |
|---|---|---|---|---|---|
| each member moved in half of the slices; all slack up to three radii | 83.8 | 93.6 | 84.6 | 81.8 | 97.3 |
| **each in a quarter and the set in half; only reckoning gets three radii** | 85.4 | 93.6 | 88.6 | 81.8 | 97.3 |
| the same, on the fresh samplings | 85.7 | 92.1 | 82.1 | 77.9 | 94.7 |
| the aim | 90 | 90 | 88 | 88 | 88 |

The city misses the first aim, and the motorway the second. We have not found out why.

## Cost

`scan --threads 1` on 420 s of `--preset peak --vehicles 400000`, side by side on a very busy shared machine. Each is the median of three, in user CPU seconds.

| 0.3.0's rule | linger | and judge again | and `--warnings` |
|---|---|---|---|
| 12.7 | 12.9 | 15.2 | 16.1 |

So `scan` takes a fifth longer. It was 2.7 times as fast as the DBSCAN peer, which would make it about 2.2 now. That is not confirmed: on the
busy machine the ratio was 1.6 before and 1.4 after. Each copy holds 11 more bytes of labels and 20 s more of fixes for each vehicle.

Two clusters of three nodes ran side by side on that machine, with 400,000 vehicles, for 15 slices after their warm-up. Both passed `verify`.

| | cores | µs a point | wait, median and slowest | memory a node |
|---|---|---|---|---|
| 0.3.0's rule | 0.41 | 8.1 | 0.19, 1.9 s | 497 to 558 MiB |
| all three additions | 0.43 | 8.6 | 0.17, 2.7 s | 535 to 555 MiB |

That is one run, at a fifth of the full load. The machine's load average was near 200, so the slowest waits say little. The second cluster
reported each of 7 planted convoys once, and none of 3 near misses. The full load has not been run with the new rule.
