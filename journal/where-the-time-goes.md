# Where the time goes

The main job is to publish a closed slice's alerts while fixes pour in. These tables follow it from the close to the client, and are made again after each big change.

    RUSTFLAGS="-C force-frame-pointers=yes" cargo build --release
    scripts/bench-capacity.py backlog target/release/convoy --vehicles 8000000 --seed 5 \
        --warm-up-s 250 --healthy-s 30 --down-s 30 --back-s 10 --trace --keep DIR
    scripts/bench-time.py DIR

Three nodes have two pinned cores each, TLS and fsync. 40% of the fleet comes back from an outage of 40 s, and the coordinator is killed 50 ms before a close.
Times are from the nodes' debug logs and the client. What the cores did is from a sample of each every 2 ms, idle ones too, and from a trace of every fsync.

**This is half the target's size.** The target is 16M vehicles, but the nodes refused any beyond 11M, and now any beyond 12.8M, for their memory. 8M already strain them. All three nodes are on one virtual AMD EPYC, so the network has no delay.
Compilers kept the machine's other 24 cores full. Other programs took only 0.1% of the nodes' cores, but they shared the cache and the memory: a healthy point cost 3,600 and 4,400 ns in two runs, against 2,900 on a calmer day.
The builds are incremental ones. The route model was empty, and the events were checked only against the planted convoys.

## Commit `1b8bcf52`

One traced run. A second, without the profile, took 4.08 s for the kill's slice and 6.0 to 6.2 s for the next three.

| from the close to the client | took | the limit | times the limit |
|---|---|---|---|
| healthy: half, 90% and the last of 15 slices, in both runs | 0.93; 1.45; 1.96 s | 0.05 s | 19 |
| the kill's slice | **3.81 s** | 0.15 s | 25 |
| the next three | 7.3; 6.4; 4.4 s | 0.07 s | 60 to 100 |

**How the limit is counted.** After the close, each vehicle needs at least this, at the speeds that were measured on one such core:

| | ns |
|---|---|
| reading its 160 bytes of recent fixes, at 25 GB/s | 6 |
| writing, sorting and reading its segment of 28 bytes: four copies, at 14 GB/s | 8 |
| for the half that go to the other node, encrypting and decrypting that at 3.4 GB/s, and two more copies | 10 |
| one random cache line for its label, in a batch | 8 |

That is 32 ns, or 0.26 core-seconds: 0.04 s on six cores, and 0.06 s on four. Two commits add about 0.01 s, and the election took 0.08 s.
No program gets near this, since it counts no arithmetic. A prototype of the stages alone needed 165 ns a vehicle in such a burst, which would be **0.4 s** with the election. That is the nearer yardstick.

### The kill's slice

Two nodes are too few for a 90%, so the first phases are counted over shards and cells. The last five columns share out the two nodes' cores, from the end of the phase before until the last was through.

| ms after the close | over | 50% | 90% | last | computing the slice | computing for ingest and others | sending | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| sealed, and changes sent | 12 shards | 560 | 962 | 1,040 | 22% | 51% | 8% | 3% | 16% |
| clustered | 2 nodes | 1,506 | 2,160 | 2,160 | 24% | 57% | 7% | 3% | 9% |
| stitched and labelled | 2 nodes | 2,197 | 2,496 | 2,496 | 3% | 62% | 7% | 5% | 23% |
| nominated | 2 nodes | 2,970 | 3,153 | 3,153 | 27% | 48% | 6% | 4% | 15% |
| chained | 2 nodes | 3,397 | 3,612 | 3,612 | 64% | 25% | 5% | 0% | 6% |
| routes scored | 2 nodes | 3,592 | 3,730 | 3,730 | 26% | 26% | 0% | 0% | 48% |
| at the client | | | | 3,805 | | | | | |
| **all: 15.2 core-seconds** | | | | | **26%** | **50%** | **7%** | **3%** | **14%** |

- **Computing the slice** was 4.0 core-seconds: clusters 1.4, routes 1.0, chains 1.0 and segments 0.6.
- **Other computing** was 7.6: storing fixes 2.2, verdicts and packing 1.9, parsing 1.4, Raft and calls 1.1, and the feed and triage 0.6.
- **Disk** is 0.28 of the kernel's work, and 0.16 of idle cores while their node had an fsync under way.
- **Waiting** is an idle core with no fsync under way. A little is the election and the survey. Nearly all the rest is one node's wait for the other's letters.

**Why the last were last: more work.** The new coordinator was last in every phase but the routes. Both nodes spent the same on the slice, 2.0 core-seconds each.
But it had also won all four of the dead node's shards, and so spent 1.57 on verdicts against 0.37, and it ran triage, for 0.52 against 0.07. It was idle for 0.15 core-seconds, and the other node for 2.14.
The tail of the seals is that node's six shards, which ended from 0.56 to 1.04 s, against 0.34 to 0.57. No machine was slower, and no second fault came.

### The other slices

| ms after the close: 50%, 90%, last | over | healthy, 3 slices | the two after the kill's |
|---|---|---|---|
| sealed, and changes sent | 36 and 24 shards | 159; 255; 288 | 3,960; 4,621; 4,948 |
| clustered | 7 and 4 nodes | 641; 718; 718 | 5,027; 5,755; 5,755 |
| nominated | likewise | 985; 1,063; 1,063 | 5,437; 6,330; 6,330 |
| routes scored | likewise | 1,306; 1,487; 1,487 | 6,330; 7,194; 7,194 |
| at the client | slices | 1,454; 1,959; 1,959 | 6,407; 7,332; 7,332 |

These three healthy slices were the slowest of the 15. Two of them ran on two nodes, since the coordinator had taken the third for dead for a moment. In them the cores were idle for 18% of the time, and 36% went to the slice.

**The slices after the kill's are the slowest, and begin late.** Their cores were idle for 5% of the time. The kill's second judgement alone took 5.3 core-seconds, against 1.0 when healthy.
Advancing, checkpoints and filing the alerts then ran past the next close, in the same queue as the stages.

| acknowledgements, from the warm-up's end | typical | slowest 1% | slowest |
|---|---|---|---|
| this run | 183 ms | 4.7 s | 8.6 s |
| the other | 166 ms | 4.9 s | 17.4 s |

In the other run, 3,650 timely fixes ended as `late`.

### What follows

The machines were busy, and half of their work could have waited. So [alerts go first](alerts-first.md), and then each stage must get less to do.
The profile also shows two passes over every vehicle that earlier ones lacked, each as dear as the segments: finding the vehicles that pause (0.3 of six cores), and counting for triage (0.2 to 0.4).

## With alerts first, and the first steps of the new pipeline

This is commit `2c09b9dc` with the new limits on vehicles. It has the inboxes, the strips, the packed trips and archive files, and the quicker parsing, but not yet the replayed labels.
It is **one run**, on a machine that was as busy. A healthy point cost 2,490 ns. The fleet held: no timely fix was late or given up.

| from the close to the client | took | the limit | times the limit |
|---|---|---|---|
| healthy: half, and the last of 7 slices | 0.75; 0.99 s | 0.05 s | 15 |
| the kill's slice | **1.88 s** | 0.15 s | 13 |
| the next three | 1.45; 0.90; 1.01 s | 0.07 s | 13 to 21 |

| the kill's slice, ms after the close | over | 50% | 90% | last | computing the slice | computing for ingest and others | sending | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| sealed, and changes sent | 12 shards | 339 | 595 | 683 | 25% | 46% | 7% | 1% | 21% |
| clustered | 2 nodes | 796 | 954 | 954 | 41% | 30% | 3% | 1% | 25% |
| stitched and labelled | 2 nodes | 975 | 1,002 | 1,002 | 38% | 24% | 3% | 2% | 33% |
| nominated | 2 nodes | 1,204 | 1,351 | 1,351 | 50% | 26% | 2% | 0% | 22% |
| chained | 2 nodes | 1,557 | 1,755 | 1,755 | 68% | 26% | 1% | 0% | 6% |
| routes scored | 2 nodes | 1,767 | 1,809 | 1,809 | 38% | 1% | 1% | 0% | 60% |
| at the client | | | | 1,881 | | | | | |
| **all: 7.5 core-seconds** | | | | | **41%** | **34%** | **4%** | **1%** | **20%** |

Acknowledgements took 69 ms typically, 2.2 s for the slowest 1%, and 3.8 s at most.

**Why the last were last: more work again.** The new coordinator was idle for 0.12 core-seconds, and the other node waited for it for 1.39. The coordinator spent 0.95 on the feed and triage, mostly on rebuilding the groups and loading triage's state.
That work has the lowest priorities, but still took half of a core. We infer that the system had put both of the slice's threads on the other core.
Two of the healthy slices ran on two nodes, since the third had found its share of the common disk slow.

## After the second pass

This is commit `c167384d`, with [merges in place](merging-in-place.md), [one fsync a wave](one-wave.md), [senders that deal](senders-deal.md), [cheaper routes](cheaper-routes.md), [cheaper counts](triage-at-eight-million.md) and [the changes to the kill's slice](the-kills-slice.md).
It is **one run**, with `--healthy-s 60 --back-s 30`, on a machine that ran nothing else. No timely fix was late or given up.

| from the close to the client | took | the limit | times the limit |
|---|---|---|---|
| healthy: half, and the last of 6 slices | 0.38; 0.58 s | 0.05 s | 8 |
| the kill's slice | **1.09 s** | 0.15 s | 7 |
| the next two | 0.62; 0.60 s | 0.07 s | 9 |

| the kill's slice, ms after the close | over | 50% | 90% | last | core-ms until then | of them idle |
|---|---|---|---|---|---|---|
| sealed, and changes sent | 12 shards | 336 | 553 | 577 | 2,304 | 236 |
| clustered | 2 nodes | 667 | 697 | 697 | 480 | 72 |
| stitched and labelled | 2 nodes | 713 | 744 | 744 | 192 | 76 |
| nominated | 2 nodes | 858 | 875 | 875 | 520 | 76 |
| chained | 2 nodes | 991 | 999 | 999 | 496 | 94 |
| at the client | | | | 1,091 | 368 | 118 |

The first phase is now over half of the slice, and is flat: storing, segments, scattering, routes, parsing, and Raft with its calls take about 0.3 core-seconds each. The routes end before the chaining.
Acknowledgements took 52 ms typically, 0.86 s for the slowest 1%, and 1.4 s at most.

### A healthy point, by stage

These are the samples of the 60 healthy seconds, sorted by their stacks. The first column is one run of `3bd1bf76` beside busy compilers, in an incremental build.
Stages that hardly changed moved by -8 to +22% between the two, so read no small difference as a gain.

| ns a point, all three copies | `3bd1bf76` | `c167384d` |
|---|---|---|
| HTTP, TLS and sockets at the gateway | 103 | 112 |
| parsing, checking and dealing | 105 | 118 |
| peers' TLS and sockets | 150 | 98 |
| Raft, calls, tasks and wake-ups | 180 | 117 |
| the log's writes | 59 | 39 |
| packing | 110 | 72 |
| verdicts, and applying | 116 | 63 |
| merges, with their sorting | 208 | 186 |
| segments | 161 | 106 |
| scattering, clustering and chaining | 217 | 206 |
| advancing labels, and sleepers | 57 | 27 |
| routes, with advancing trips | 211 | 98 |
| encoding the archive | 193 | 178 |
| files, checkpoints and history | 106 | 71 |
| triage's counts | 164 | 67 |
| triage, the feed and the control log | 115 | 102 |
| **all** | **2,255** | **1,660** |

Half of 0.6.1's cost is about 1,500. The largest items are those that every copy repeats: merging and encoding the archive take 364 ns, where the prototype's store and blocks took 93 for two copies.
So the next step is still [the archive's blocks in slot order](the-young-archive.md), or one copy that encodes for all.
