# What the write path costs

## The problem

At 2M vehicles on three nodes, release 0.5.0 spends 5,030 ns on a point, and 2,800 of them on HTTP, parsing, calls, Raft, wake-ups and the log. The aim for those was 700, with acknowledgements within 100 ms at the 99th percentile.
**The first aim is missed, and the second is at its edge: 91 to 108 ms on a busy machine.**

## The roofline

A sleep and wake costs 40 to 80 µs on our machines, and a write with its fsync 280 µs. One *wave* of batches costs each node at least 14 wake-ups and an fsync: its client's frame, two timers, two calls, two appends, the disk's thread twice,
two confirmations, two answers, and its own answer. That is 0.85 to 1.4 ms a node. The bytes themselves need about 160 ns a point: 40 for TLS and HTTP, 50 to parse, 50 to pass on and 20 to log.

| a wave every | floor at 250,000 points/s, ns a point |
|---|---|
| 20 ms | 670 to 1,000 |
| 60 ms | 330 to 440 |

So at 20 ms not even the floor is safely within the aim. 60 ms is the most that the acknowledgements allow.

## Each change

[The script](experiments/write-cost.py) ran three nodes with TLS and the load on four shared cores of a busy machine, for 20 s after 35 s. Each row is one run of one build, with switches, which was not fully optimised.
It is too early for groups or checkpoints, so compare the rows only with each other. The last column of costs should not change in the first four rows, and shows the noise: 20%.

| ns a point | all | the node's threads | HTTP's | detection's and storing's | the node's sleeps a second | acknowledgements: median, p99 in ms |
|---|---|---|---|---|---|---|
| two threads, 20 ms, and bulk waits 2 ms for its fsync | 4,641 | 3,164 | 518 | 911 | 1,372 | 17, 49 |
| one thread | 4,566 | 2,873 | 549 | 1,095 | 781 | 19, 56 |
| and 60 ms | 3,529 | 2,112 | 474 | 889 | 635 | 51, 97 |
| the same without the wait for the fsync: **kept** | 3,818 | 2,157 | 528 | 1,080 | 514 | 56, 108 |
| the third row with [witnesses](witnesses.md), not merged | 2,953 | 1,887 | 475 | 559 | 493 | 45, 91 |

Before any of it, with 4 ms between fsyncs, the figures were 4,898, 3,284, 531, 1,018 and 1,586. The node's threads also did the leader's storing in these builds, which is at least 450 ns.

- **One thread for every two cores.** Tokio wakes a second thread whenever the first has two tasks ready. [An earlier study](wake-ups.md) found the same.
- **60 ms, and at the leader.** An earlier trial lengthened the gateways' interval, and gained little. A sender with three URLs reaches each gateway only every 60 ms, so the gateways had nothing to merge, and still the leaders committed 40 waves a second.
  Now all leaders commit on the same round times. A call that has already waited at its gateway waits no further.
- **Only under load.** Under 15,000 fixes a second, a node keeps the 20 ms. So it does if four long waves in a row merged nothing: a sender that awaits each answer would lose two thirds of its speed, for no gain.
- **No wait before an fsync.** We had expected 2 ms to join the three leaders' entries in one fsync. With the leaders in step it only added sleeps, so the log has no timer any more.
- **A batch knows its span of time,** which spares three passes over it. **A refusal's reason is worded once** for each verdict and age, and the memory of refusals is two hash maps in place of an LRU list. Neither was timed by itself.

[K22](bugs/K22-backlog-makes-fixes-late.md)'s script gave no late fix in one run of the last row's build. But it gave only 67 before these changes, which also passes, so on this machine it shows little.

## What is left

No function of the write path has over 3% of the profile, but `memmove` has 5%, and we did not find whose it is.

| where | about, ns | idea |
|---|---|---|
| 500 sleeps a second, where the waves need 230 | 200 | Let pulses, heartbeats and the network's ticks ride on the waves. |
| HTTP's threads, against a floor of 90 | 475 | Parse, look for conflicts, hash and deal in one pass. |
| Raft's turn, which visits every log and takes the write-ahead log's lock for each question | 100 | Visit only the logs that have work. |
| verdicts, which are encoded and decoded three times | 40 | Send only those that are not `saved`. |
| link-time optimisation | 5 to 9% in earlier trials | `scripts/release` now builds with it. It takes minutes on one core for each binary, so `--release` does not. |

The log's files are not preallocated. They are reused from the first checkpoints on, which these runs were too short to reach.
