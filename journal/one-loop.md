# One loop for all groups

## The problem

Two things, and one cause.

**A machine that was slow by 150 to 300 ms stopped the alerts.** With all that one node sent delayed by 220 to 270 ms, alerts took 22 s on three
machines and 35 s on thirty. At 100 ms and at 1,000 ms they took under 1.3 s. `openraft`'s leader counts its lease from when a heartbeat was *sent*,
and refuses writes without it, so it needs round trips under half the lease. Its followers, who count from when a heartbeat *arrives*, stayed loyal.
Such a node could neither lead nor be replaced. [The first entry on consensus](consensus.md) had done this arithmetic, and filed it under "not done".

**Over half the CPU at 2M was messages, timers and wake-ups**: 2,530 of 4,560 ns a point, and 0.26 cores when idle. Each group had its own core task,
two replication tasks, a state machine task, heartbeats, timers and metrics, and each append was a call with a task of its own at the far end.

## Options

| option | verdict |
|---|---|
| A longer lease in `openraft` | It is the same number as the followers' loyalty, so every failover would be as much slower. It also only moves the gap. |
| Keep `openraft`, batch its calls by peer, and fake its heartbeats from one pulse | Not built. It would have lied to the library about acknowledgements, which its lease and its reads rest on. |
| Fewer groups | Measured earlier: `--shards 6` gained 5%. |
| Our own Raft | No. The rules for elections, replication and commits should stay a library's. |
| **`raft-rs`, driven by one loop** | Built. It has no tasks, no clock and no I/O, and no lease unless asked. |

Against `raft-rs`: its last release, 0.7.0, is old, and its build runs `protoc`, which it bundles for Linux and for Intel Macs only. We use none of its protobuf
encodings, so its types are no part of our formats, as `openraft`'s were.

## The design

A proposal or an arriving message changes its group at once, under that group's lock, and wakes the loop. A turn then takes what all groups have to say,
and sends one *note* to each peer: a new kind of frame that is read in order, on the connection's own task, and gets no answer. One fsync covers the turn.

Five things are ours and not the library's, each for a reason.

- **The clock.** The library counts ticks and draws a random timeout. We never tick it. A follower is loyal while it hears a leader *that says it hears a majority*,
  and both are judged by arrival. That one flag also replaced the probes that used to silence a leader which can send but not hear.
- **Membership counts from the append**, as in the thesis and as before, where the library counts it from the apply. Recovery needs "the longest log names the
  newest membership". Entries carry the whole membership, and the library's tracker is rebuilt from it.
- **A leader never removes itself.** With membership at the append, a leader that has logged its own removal and crashes can neither stand nor vote for a shorter
  log. It hands over in the joint state instead. For the same reason a removed follower must never get the entry that removes it, so the tracker changes before the broadcast.
- **Lives.** The library never lowers what a follower has matched, and puts that in heartbeats as the commit. After a rollback that is a panic at best, and at worst commits
  a stale entry. So each start of a replica has a number. A leader that sees a new one forgets the match, and a follower ignores a commit meant for another life.
- **Only promises wait for the disk.** The library's `Ready` holds back all of a follower's messages until its writes are synced, heartbeat answers too, so a slow disk
  looks like silence. We hold back only successful append answers, vote requests and granted votes. That replaced the "debts" that used to excuse a leader.

Large appends, and those read from disk, go as calls beside the stream, or one follower's catching up would delay every group's commits.
A probe goes without such entries, since it is repeated at every heartbeat.

**Old folders.** `openraft` lets a term have several leaders, ordered by node ID, and counts entries from 0. Each (term, node) becomes the term `term << 32 | node >> 32`,
which keeps the order and is the same on every node. Frames and manifests are converted as they are read, so there is no step that a crash could interrupt. The identity
file is rewritten first, or 0.3.0 would take a new frame for damage and set the folder aside.

## What failed

The old stories and the 60 random seeds were kept as they were. Three of 36 failed on the first run, and the system was changed for each.

- A handover to a node that had just died blocked proposals for 600 ms. The heir must now answer once after the request.
- A disk from when the group had one voter led by itself, because the real group took 305 ms to elect a leader and call, and it waited 300. The old code had passed by a few
  milliseconds. It now waits 900.
- We had asked a newcomer to have almost no backlog before it got its vote, which one with a slow disk never has. It needs only to be current, as before.

The node's simulation then found a copy that counted as behind for ever. Its move had been called off before it stored anything, and only stored copies were ever discarded.
That leak was in 0.3.0 too.

A review then found two more. The only voter wins without a round trip, so it sent entries before its term was on disk, and after a crash gave a learner other entries of the same term.
Appends now wait for their term. And an heir stood on the length of its log alone, without regard to its last term or its floor.

**Seed 3061 of 10,008 found what the lease had hidden.** A leader was paused, and its group moved on without it, and was then told to move back. On waking, the old leader still counted
itself in touch for 300 ms, saw that its voters were the wanted ones, and reported the move as done. The real leader deleted its copy, and a lost disk then left the shard without a majority for good.
That report now waits until a majority has confirmed the lead, after the leader has seen the placement.

**The worst was found only on real machines.** At first, the appends that followed a large one were queued behind it and sent one call at a time. Over a link of 250 ms that is 4 a second,
while 50 arrive, so one large entry put a follower a minute behind. At the full load, ingest stalled for 23 s. The simulation's entries are all small, and had passed. Now those appends are dropped,
and Raft sends what has gathered as one when the large one has arrived. A story with one large entry on a long link guards it.

