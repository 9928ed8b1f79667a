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

## A second pass

We profiled three nodes at 2M for 20 s, half a minute into the load, with `perf record -e cpu-clock -g`. Old and new ran side by side, once, on a busy 2.8 GHz Xeon.
Kernel time is sorted by system call, and the rest by the symbol that ran. The whole node cost 3,265 ns a point before.

| ns a point | before | after | the change, or the floor |
|---|---|---|---|
| looking for conflicts in a body | 37 | 15 | Nearly every large body has a plain repeat, and so took the slow path. Now only a later row that wins does. |
| parsing | 110 | 102 | The usual four columns are read without asking what each is, and IDs are copied as three words. |
| the rest of HTTP's threads | 344 | 276 | Rows are hashed and dealt in one pass, short ones are copied in one size, and a frame is not copied. |
| encoding, mostly of verdicts | 42 | 19 | They cross the network as runs, and are coded once less. |
| Raft | 108 | 85 | A turn visits only the logs that have news. **Not merged.** |
| packing and judging | 179 | 173 | [75](storing-in-bulk.md) |
| sockets, wake-ups and TLS between nodes | 303 | 298 | 14 wake-ups a wave: 110 to 220 |
| the rest of the runtime's thread: Tokio, allocation, copies, our tasks | 504 | 505 | about 50 for the bytes |
| the disk's threads | 238 | 245 | one fsync a wave: 80 |
| **all** | **1,865** | **1,718** | **400 to 520** |

The first two rows' old figures are from a profile taken a little earlier.

Then four clusters ran side by side on one 32-core AMD EPYC, three times, changing cores each time: `scripts/bench-capacity.py cost --warm-up-s 20 --healthy-s 60 --down-s 0`.
The host was busy in the second and third runs. All twelve held.

| | ns a point | against the row that it builds on | acknowledgement p99, ms |
|---|---|---|---|
| `9aae1efa` | 3,047; 3,645; 3,749 | | 89; 125; 163 |
| the changes above | 3,053; 3,410; 3,634 | 0, -6%, -3% | 87; 122; 176 |
| and heartbeats leave with a wave's appends | 2,949; 3,397; 3,563 | -3%, 0, -2% | 83; 138; 146 |
| or a leader's own fsync waits for the next that it needs as a follower | 2,990; 3,449; 3,637 | -2%, +1%, 0 | 85; 119; 161 |

Raft's change [was merged later](the-way-in.md). It passed the replica's and the node's simulations and six fault scenarios on `9aae1efa`.
But it can change the order of events in every seed, and a loss in one seed was being traced just then.

The last two rows are [another patch](experiments/fewer-messages.patch), on top of that one. Riding stretches a heartbeat from 60 to 75 ms, where a follower may give up on a quiet leader after 100. We would not risk that for 2%, and did not run the fault scenarios with it.

**Wrong guesses.** We had expected 250 to 300 ns from the first table's changes. TLS reads a client's socket 4 KiB at a time, but all those calls cost 9 to 15 ns, so a buffer under it was not built.
We looked for a stall in the parser, and found none: no instruction has over 3% of its time.

## What is left

**The aim is still missed by more than half.** About 1,100 ns is on the runtime's and the disk's threads, outside packing and judging, in functions of which hardly any has 20 ns. We put that down to the number of messages, each of which finds its code and data cold.

| where | about, ns | idea |
|---|---|---|
| 50 frames a second, each of which makes two calls and gets two answers | 300, estimated | Senders deal rows to the leaders themselves. Two thirds of all rows would cross TLS once less. |
| pulses, heartbeats and the network's ticks | 200 | One timer and one packet for all of them. Heartbeats alone gave 2%. |
| the parser | 100 | Find a row's delimiters with one vector, so that its fields do not wait for each other. |
| a shard's reply, which still has a code for each verdict | 15 | Have `State::judge` encode `codec::Verdicts`. |
| refusals in a burst | not measured | `refusals::Memory` hashes each with SipHash, and `Answer::new` looks each up in a tree. |

`scripts/release` builds with link-time optimisation, which gained 5 to 9% in earlier trials. None of these figures has it.
The log's files are not preallocated. They are reused from the first checkpoints on, which these runs were too short to reach. Fresh pages took 48 of the 97 ns for writes in one profile.
