# What grows with the cluster: a profile

**Problem.** [On separate machines](scaling-on-fast-and-slow-machines.md), 20M vehicles on six held only through retries, with alerts after 3.5 to 6.3 s. At 80M on 30,
a seed held 1,677 MiB more than another node. Nobody had taken a profile.

**This is one machine imitating many.** Its nodes have cores of their own, but share the memory bus, the last cache and one disk, and the network is the loopback.
Other work ran on its other cores, and some builds on ours at idle priority. So only runs that were side by side, or in turn, compare closely. We did not repeat anything on separate machines.

## Method

    NODES=12 PROFILE_S=60 scripts/bench-scaling target/release/convoy

Runs have TLS, fsync, the real clock, the hot spot and the jam, and `--duration-ms 60000`. They warm up for 150 s and measure for 80. Twelve one-core nodes always
run at once, as four clusters of three, two of six or one of twelve, so each size loads the shared parts alike. Each node has 1.25M vehicles, which is two thirds of
what [11M on three small machines](performance-0.5.0.md#more-load-more-machines) gives a core. At 1.5M the generator fell 30 s behind on its two cores.

## CPU does not grow

`perf record` on every node for 60 s, on `bdb8fd6`, one run of each size. Figures are nanoseconds a point, for all three copies.

| kind | 3 nodes | 6 | 12 |
|---|---|---|---|
| the kernel: waking threads, sockets, files and fresh pages | 1,568 | 1,564 | 1,679 |
| applying the shards' logs | 1,146 | 1,139 | 1,157 |
| Raft, calls, TLS and dealing | 1,076 | 1,001 | 1,137 |
| detection | 343 | 325 | 325 |
| the archive | 206 | 202 | 217 |
| routes | 207 | 153 | 151 |
| the rest of the compute thread: copies, sorts, encoding | 326 | 293 | 302 |
| HTTP | 139 | 136 | 155 |
| **all** | **5,011** | **4,814** | **5,123** |

The largest function is `ingest_rows`, at 14% on both 3 and 12. The coordinator used no more than the others: 0.83 cores, against 0.80 to 0.84. Every node of a cluster had as many shards and
leads as the next, and shards differed by 0.5%. These cores take over twice as long for a point as the fast small machines did.

## The wait did

The same runs. Stages are medians in ms, of a slice's last attempt.

| | 3 nodes | 6 | 12 |
|---|---|---|---|
| scatter | 61 | 166 | 152 |
| cluster | 485 | 672 | 805 |
| label, nominate, reduce | 31, 134, 87 | 37, 198, 117 | 82, 239, 148 |
| recall, resume, report | 27, 42, 9 | 40, 28, 50 | 77, 144, 11 |
| stitch and publish, the serial part | 11 | 18 | 6 |
| wait at the client, median and slowest | 1.0, 1.5 s | 2.0, 5.3 s | 2.6, 5.1 s |
| slices that started again | 0 of 32 | 3 of 16 | 2 of 8 |
| fixes retried | none | 1.5% | 0.3% |
| acknowledgement, median and p99 | 32 ms, 0.2 to 0.3 s | 58 ms, 1.0 and 1.6 s | 83 ms, 1.1 s |

That looks like the six separate machines, and the logs gave a chain of causes:

1. A source's compute thread is busy with a long job at the close, so it scatters late.
2. After 250 ms it counts as a straggler, and the slice starts again. That throws away seconds of work from before the close, so the slice takes 3.5 to 5 s.
3. Up to a third of the nodes are then left out for 25 s. The busiest cell had 1.8 times an even share, and the nodes that are left straggle in their turn.
4. A slice that is 3 s overdue shuts the gates. Hence the retries, and the slow acknowledgements.

Two kinds of long job are worse in a larger cluster:

| job | on 3 nodes | on more |
|---|---|---|
| a shard's checkpoint, once in six slices, by its number | two small ones in each slice | Team *t* of *T* had shards *t*, *t* + *T* and so on. With 6, 12 or 30 nodes, a node had two large ones in every other slice. With 18, it would have had all six at once. |
| folding the groups, every 18 slices | three nodes' vehicles | Six nodes' vehicles, in the control log or an annex. It took about 2 s of CPU and 5 s on the clock, during which that log applied nothing. |

## What changed

| change | reason |
|---|---|
| A straggler gets at least 1 µs for each vehicle of a part | That is the order of the work before the close, which a new attempt repeats. At 2M on three small machines it is 333 ms in place of 250. The price is that a node which is slow, but not silent, holds up a slice for up to 2.5 s at the greatest load. The head start allows 2 µs; twice that wait and a new attempt would pass 10 s. We measured only 1 µs. |
| Shards are dealt so that a node has one checkpoint in each slice | It applies to clusters founded from now on, and moves do not keep it. Changing when a shard takes its checkpoint would suit every cluster, but copies must agree on that across releases. |
| Groups are folded from bytes to bytes, one at a time | On a real volume of 601,000 events it gives the same bytes in 1.14 s against 2.14 (with the C library's allocator), and builds no roster. The price is a second statement of how an event changes a group. For that we later [took it out](#without-the-second-fold). |

We measured the three together, on new seeds. First, two clusters of six one-core nodes side by side, changing places each time. Figures are old, then new.

| vehicles | slices that started again, warm-up included | median wait, s | slowest wait, s | fixes retried | ack p99, ms | the control log's nodes, most MiB |
|---|---|---|---|---|---|---|
| 7.5M | 2, **0** | 1.3, **1.1** | 1.4, **1.4** | 0, **0** | 245, **214** | 2,311, **2,136** |
| 8.4M | 8, **0** | 2.3, **1.3** | 4.2, **2.2** | 32,000, **0** | 730, **299** | 2,610, **2,378** |
| 8.4M | 7, **0** | 3.4, **1.5** | 5.0, **3.8** | 1,207,000, **10,000** | 1,521, **522** | 2,632, **2,376** |

Then 20M on six two-core nodes, in turn, on a virtual 32-core machine with no other work. Each run measured 65 s after 120, which takes in the slices in which the first groups start.

    NODES=6 CORES=2 VEHICLES=20000000 WARM_UP_S=120 DURATION_S=65 BENCH_FLAGS='--seed 21' scripts/bench-scaling target/release/convoy

| three runs each | `bdb8fd6` | with the three changes |
|---|---|---|
| slowest wait | 6.0, 1.9, 4.4 s | 2.0, 2.1, 2.0 s |
| runs with a failed attempt | 3 | 0 |
| ack p99 | 1,021, 196, 774 ms | 169, 160, 147 ms |
| points/s a core | 322,000, 352,000, 328,000 | 367,000, 357,000, 373,000 |
| the fullest node, MiB | 5,750, 5,638, 5,646 | 5,442, 5,438, 5,415 |
| time that its cores waited for their host | 15, 0.5, 39 s | 1.7, 0.5, 7 s |

The two bad old runs were also the ones that the host disturbed most, so this table alone would prove little. No fix was retried in any of the six, and all [held](scaling-again.md#the-load-that-holds).

One run of twelve nodes on the new code, an hour after the old and with other changes in it, had no second attempt and no retry. Waits were 0.7 to 1.0 s. Acknowledgements had a median of 31 ms and a p99 of 242, as on
three nodes. So up to twelve, we found no cost of size in acknowledgements but the gates. That says nothing of 30, where there is a hush and each gateway calls 60 shards.

## Without the second fold

The [new fold](experiments/fold-from-bytes.patch) copied the rule by which an event changes a group, and the layout of three types. It saved a second in three minutes, and the
wait for stragglers already bears such a job. So we went back to the one fold that clients use too.

The same 20M on six nodes, with seed 22, in turn. No run had a failed attempt or a retry, and the cores waited for their host for 0.5 to 22 s.

| three runs each | with it, `b59baa0` | without, `08ecb88` |
|---|---|---|
| slowest wait | 3.8, 2.0, 1.7 s | 2.7, 2.3, 1.8 s |
| ack p99 | 242, 145, 192 ms | 201, 166, 178 ms |
| points/s a core | 344,000, 364,000, 339,000 | 345,000, 345,000, 351,000 |
| the control log's nodes, most MiB | 5,030 to 5,172 | **5,386 to 5,529** |

So it costs no time that we can see, but about 330 MiB on three nodes. The fullest node is about as full as before, since that had been a reader's.

## The extra memory is the reader's, not the seed's

`bench` reads the feed from its first three URLs, which had been the seeds. The script reads from the last three. Most resident MiB, with 15M on twelve nodes:

| a node with six shards, and | old | new |
|---|---|---|
| nothing else | 2,052 to 2,060: 575 bytes a vehicle a copy | 1,940 to 1,982 |
| the control log: a seed, or the coordinator | 2,044 to 2,064 | 1,960 to 1,989 |
| an annex | 2,272 to 2,315 | 2,056 to 2,152 |
| a reader of the feed | 2,542 | 2,430 |
| a reader and an annex | 2,643 to 2,678 | 2,581 to 2,582 |

Below twelve nodes there are no annexes, and the control log's nodes have an annex's cost. The route model was empty in all these runs.

**So a reader costs its node about 33 bytes for each vehicle of the whole fleet, and that is the bottleneck that is left.** The seed at 80M had 22. It is greatest when a new cluster's first groups all start within a minute.

We took no heap profile, but the sizes add up. At 7.5M, three slices in a row had 450,000 events that named 3.2M vehicles. A node keeps its last four slices decoded, at 112 bytes an event and 24 a name, which makes 126 MB.
It keeps up to 128 MiB of them rendered too. Together that is 35 bytes a vehicle.

By the figures at 80M, a node with both shards and a reader is full at about 88M on 30 machines, and the others at over 110M. The cure would be to render straight from the stored bytes, a block at a time. We did not build it. A shorter
tail would leave most of the peak, which is one slice, and a reader who lags would have that slice fetched and decoded again.

## Answers

Runs of their own with the three changes, with `VERIFY_SLICES=3`. Only group events were compared. The runs in the tables above were not.

| nodes | vehicles | slices | events equal to the reference's |
|---|---|---|---|
| 3 | 3.75M | 3 | all 66,426 |
| 6 | 7.5M | 3 | all 150,426 |
| 12 | 15M | 3 | all 314,686 |

## Wrong guesses

- We came looking for the seeds' memory, and for CPU that grows with messages. With annexes a seed has no extra, and CPU a point is level.
- When one cell had 1.8 times its share, we blamed the sizing of cells by each node's pace. Nodes had been left out.
- We expected the new fold to be five times as fast. It is twice, since much of its time is comparing and checking names. It still holds a compute thread for a second.
