# One note each way, and one fsync, for a wave

## The problem

At 8M vehicles, `3bd1bf76` spent 466 of 2,260 ns a point between a gateway's parts and the applied entries, files included: 150 on peers' sockets, 145 on Raft and wake-ups,
35 on calls, 59 on the log and 77 on other files. At 2M it was about 1,040, since most of it is paid for each message. The aim was 300 less at both loads.

**At 2M these changes save about 220, so the aim is missed. 8M was not measured.**

## The roofline

A *wave* is the entries that all leaders propose at one round time, every 60 ms. From the profiles, a write to a peer costs about 35 µs and an fsync with its writes 270 µs. A sleep and wake costs [40 to 80](write-path.md).

| each second on a node, at 2M | before | after | floor, estimated |
|---|---|---|---|
| fsyncs | 43 | 25 | 17, one a wave |
| `pwrite` calls | 128 | 51, and a `writev` for each fsync | 50 |
| `writev` calls to sockets, clients' too | 374 | 274 | 130: appends and their answers 67, pulses 40, clients 17. Forwarding adds 67 |
| sleeps of the node's and the disk's threads | 553 | 388 | 230 |

These are one run of 10 s each, with a core for each node. Acknowledgements took 41 and 42 ms at the median, and 97 and 95 at the 99th percentile.

## The changes

Old and new ran side by side on the same three cores, three times, with TLS and fsync: `perf record -e cpu-clock` for 30 s after 15 s, sorted by stack. The machine's load average was about 100.
Both used the old sender, which does not deal to leaders. The new build also had a change to the store, whose stacks are left out. The changes were not timed apart, but each row has few.

| ns a point at 2M | before | after | the change |
|---|---|---|---|
| the log | 190; 169; 177 | 131; 104; 110 | An fsync waits up to 4 ms for the leaders of the last wave. A frame is one vectored write. Timing an idle disk wakes no thread. |
| Raft, tasks, wake-ups | 493; 457; 464 | 405; 352; 372 | A wave is also the heartbeat. Timers are dropped once their call is answered. |
| peers' TLS and sockets | 275; 254; 268 | 225; 198; 216 | Notes draw no ping while pulses are answered. Their pieces are not joined. Reads and writes take up to 256 KiB. |
| calls | 100; 91; 91 | 99; 87; 93 | A node no longer calls itself. **No gain seen.** |
| writing other files | 32; 20; 11 | 11; 11; 10 | Whole MiB go past the page cache. |
| reading them | 7; 7; 5 | 8; 8; 6 | |
| **all** | **1,097; 999; 1,016** | **880; 760; 807** | |

At 6M, three cores were overloaded with either build, which stretches waves and so hides what they cost. In one run each, the sum went from 489 to 441, and writing files from 37 to 10.

With [senders that deal](senders-deal.md) and all other work up to `8f045ca5`, the node's and the disk's threads took 883 and 1,026 ns at 2M, against 1,425 and 1,482 beside them. That includes packing and applying.
But HTTP's threads took 406 and 468, against 301 and 321, and slept twice as often. Alone, that build had 23 fsyncs and 335 sleeps a second, and a 99th percentile of 79 ms.

## What it costs

- Heartbeats may be 65 ms apart, not 60. [An earlier patch](experiments/fewer-messages.patch) needed 75.
- A paused peer is first awaited at the next pulse or call, within 100 ms. A heartbeat used to start that wait, within 60. Elections do not depend on it.
- The first read of a new archive file or checkpoint comes from the disk. That was not timed on a slow one.
- When a leader stays out of a wave, the others' entries wait 4 ms, once.

## What we got wrong, and what we found

- **We took the leaders to be in step.** A trace of system calls showed waves 31 ms apart. A loaded gateway sent a lone request at once, and yet told the leader that it had waited.
  Now such a request waits for the leader's round time.
- We expected `writev` calls to fall by nearly half, and they fell by a quarter. The trace also had pings for forwarded calls that wait for their wave, and rounds that confirm reads. The first went afterwards, and that was not timed by itself.
- Fresh pages cost 1.3 ns a byte here, presumably because the host must find them too. A real machine will gain less from bypassing the cache.
- `rustix`'s `pwritev` makes its own system call. The fault tests' power cuts would not have seen the log's writes, and would have passed whatever was lost. So the log seeks, and writes through libc.
- The new timing made a seed of `a_slice_that_loses_a_machine_midway_is_finished_by_a_hedge` take 1,087 ms. The lost coordinator's attempt was still waiting for an annex's leader, and its parts displaced the hedge's there.
  A coordinator's survey now stops the storing of attempts that are over: 722 ms. A part that is already on its way can still do that, which costs one more attempt.

## Not built

| idea | why not |
|---|---|
| Waves of 120 ms under a heavy load | Heartbeats would go between them, so we put it at 15 ns at 8M. It doubles every wait, and halves the speed of a sender with a fixed window. |
| `O_DIRECT` for the log | About 10 ns. The marker after each frame would need a new format. |
| `rustls`'s unbuffered API | It still copies each record, so it would spare about 8 ns. |
| Pulses that leave with a wave | About 40 ns at 2M. Their round trips, by which clocks are read, would include the wave's work. |
| Allocating the log's segments beforehand | Segments are reused after the first minutes. |
