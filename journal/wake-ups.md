# Fewer wake-ups on the write path

This describes [a build after 0.4.0 that never landed](experiments/after-0.4.0.patch), so "kept" means kept in that build.

## The problem

The aim was 0.4 times the CPU a point of 0.3.0, and 0.05 cores for an idle cluster. **Both are missed: we reach 0.68 times, and 0.10 cores.**

At `f244cfc` a node's runtime threads were switched in 2,200 times a second at the full load, and 560 times when idle. On these virtual machines an idle wake-up costs about 100 µs,
half of it in our own code. No function stands out in that half, so we put it down to cold caches. This is a profile of that commit, on one of three small machines, in the fifth minute of the load.
Symbols were sorted by name, so inlined code counts for its caller. The whole was 5,000 ns a point.

| share | where |
|---|---|
| 20% | the kernel: sockets, the log's writes and fsyncs, interrupts |
| 12% | the kernel: context switches |
| 4% | the kernel: fresh pages |
| 15% | storing fixes, on three copies |
| 14% | detection, routes and the archive's encoding |
| 11% | Tokio and the allocator |
| 5% | Raft and the log |
| 5% | TLS, HTTP and framing |
| 3% | parsing and dealing fixes |
| the rest | copies, and generic code |

The CSV parser is under 2%, so we left it alone.

## Options

Each figure is a run of 30 s at 2M after 15 s of warm-up, with cores summed over three small machines. That is too early for groups, so it favours the write path.
The figures of one table come from the same machines, in turn. Equal builds differ by about 5%, so only larger differences count.

| build | cores | acknowledgements: median, p99 in ms | verdict |
|---|---|---|---|
| `f244cfc`, three runs | 1.10; 1.05; 1.03 | 21, 67; 20, 58 | |
| one runtime thread in place of two | 0.96 | 21, 66 | **Kept**, as a thread for every two cores. |
| and one HTTP thread | 0.95 | 21, 71 | No gain, and it would halve what a storm can use. |
| and HTTP on the node's thread | 0.97 | 21, 60 | No gain, and a flood would delay heartbeats. |
| one thread each, and the idle changes below | 0.97 | 21, 64 | No gain under load. |
| and a write waits 1 ms before its fsync | 0.96 | 21, 74 | |
| or it waits 2.5 ms | 0.91 | 20, 59 | **Kept.** |
| 1 ms, with a batch interval of 80 ms | 0.73 | 74, 139 | It breaks the p99 of 50 ms. |

A gateway's batch reaches each node from all three leaders. The log used to sync the first at once, and the rest 4 ms later. Waiting first was meant to make that one fsync, and it took a tenth off the wake-ups.
Its gain in CPU is at the edge of the noise. A lone write now takes 2.5 ms longer.

| build | idle cores | wake-ups a second on a node's runtime |
|---|---|---|
| 0.3.0 | 0.29 | 810 |
| `f244cfc` | 0.19 | 560 |
| the idle changes, on two threads | 0.13 | 370 |
| on one thread | 0.11 | 200 |

We made the idle changes together, and did not time each:

- The consensus loop visits only the groups that have work, and all of them only at a heartbeat or an election.
- The answer to a heartbeat that brought no news waits for the next packet to that peer. Leaders judge followers by when answers arrive, so nothing waits for it. A read or a handover is answered at once.
- Periodic duties are put off until the logs' next heartbeat, and dispatch waits for a change of coordinator instead of polling for it.
- Timing an idle disk wakes no thread.

| other option | result |
|---|---|
| A connection's writer yields once, to gather more for its packet | 0.99 cores against 0.94 without it, and 0.10 idle against 0.11. Dropped. |
| Fat link-time optimization, with one codegen unit | 0.88 and 0.88 cores against 0.97, and 0.09 to 0.10 idle against 0.11 to 0.12. Its last step took about 8 minutes on one core of a busy machine, which every test binary would pay. Performance says how to turn it on. |
| `O_DIRECT` for the log | Not built. Writes and fsyncs were 12% of a young node's profile, much of it for fresh pages, which the log's reused files later avoid. |

## What we got wrong

We had expected the crossings between HTTP's threads and the node's to matter. They did not. What mattered was the second runtime thread, which Tokio wakes whenever the first has two tasks ready.
Earlier we had seen no gain from one thread. We had also feared for it at 8M. In two pairs of overloaded runs it used 2.9 and 3.0 cores against 3.3 and 3.1, and saved 78 and 76 million fixes against 75 and 75.

At first any sync with nothing to write ended at once. The simulation's story of slow disks then stalled for 3.6 s, presumably because a slow disk looked prompt between two writes. That shortcut is now only in the timing of a real disk,
where an empty sync never took any time. So a real disk's slowness shows only while the log is being written, as it did before.

The replica's and the node's simulations kept every promise on 300 further seeds. Three of 216 further seeds of the slow machine's test exceed its time limit, all with a delay of 1.5 s. They do so without these changes too.

## The result

These are two minutes of the full load after the usual warm-up, on the same three small machines, in turn. The later commit also has other work on detection and routes.

| | 0.3.0 | `17b440d` |
|---|---|---|
| points/s a core | 167,000 | 247,000 |
| idle cores | 0.26 | 0.10 |
| acknowledgements: median, p99 in ms | 26, 68 | 20, 50 |
| ns a point on the node's runtime and the log's writer | 4,570 | 2,030 |
| on the threads for detection, routes, checkpoints and followers' fixes | 990 | 1,570 |
| on HTTP's threads | 430 | 410 |

Each node was then paused for 3 s in turn, and one was killed, 30 ms before a close. Those slices took 0.44 to 0.53 s. `verify` passed on all 64 slices of the run, which had no route events yet.

## What is left

The aim is 2,400 ns on these machines, and the last two rows take 1,980 of them. So no change to messages alone can reach it: the third copy would also have to stop storing and encoding fixes.
On the runtime's thread, the leader's storing takes about 400 ns. Most of the rest follows the 50 batches a second, each of which costs 16 packets between nodes and an fsync on each.

An idle node still wakes 200 times a second. The network's ticks and pings, which find a silent peer within 75 ms, are probably the largest part. Removing them means slower hedges, or a protocol in which one direction acknowledges the other.
