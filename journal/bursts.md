# Backlogs, retry storms and a stall that was the disk's

This describes [a build after 0.4.0 that never landed](experiments/after-0.4.0.patch), so "kept" means kept in that build.

The [admission window](admission.md) left four ways in which timely fixes became `late`. One is fixed, and three are better but miss their aims.

Every run had three machines of 2 cores, with TLS. *Old* is `f244cfc`. *New* is `3d79ec9` unless a row says otherwise, and so also has other work of those hours.
Each row is one run. The machines' speed drifted by a third between runs, which is as much as most of the differences below.

## The stall of 84 s at 4M

We suspected the killed node's catch-up. But a kill of 50 s, five minutes into a run, stalled ingest for 0.27 s. So we repeated the whole 30 minutes, and sampled the disks.
The stall came back, at 86 s, and **ingest first stopped a minute before the kill**. The data disks had 8 GiB, and had fallen under their reserve of 1 GiB.

| minute | what |
|---|---|
| 18 to 20 | All twelve shards' first merges of history fell due together. Each keeps its inputs for a minute, so they took about 1.8 GB at once. Ingest stood still for 68 s. |
| 27 | The history itself had filled the disks. Refusing fixes is then right. |

A merge checked only that the disk was not yet short, and did so before it waited for its turn. Now it needs room for four times its input, when its turn has come.
On the same machines, 23 minutes with a kill then had no refusal for the disk, a longest stall of 0.54 s, and 413 of 548 million fixes `late`. All 97 planted convoys were found.
The slowest alert took 3.5 s.

## A carrier's backlog

`bench --outage-s 60` sends 9 million fixes in 4 s. A p99 of 2 s needs 1.5 million a second, or 4 µs of a core for each, everything included. With one machine down it needs 2.7 µs.
We saw 1.0 to 1.4 million a second, with the processors nearly or wholly busy. The disks' caps of 3,000 operations and 125 MiB a second were never near.

| of one node's processors in the burst, before the changes | share |
|---|---|
| HTTP: TLS, parsing and answers | 22%, of which remembering `late` fixes was 4% |
| followers' storing, and detection | 20% |
| calls and the log | 16% |
| leaders' applying | 13% |
| the network's tunnel and its kernel threads | 14%; the host took about 12% of the time besides |
| within those, clearing fresh pages | 9% |

**How many fixes end as `late` depends mostly on where the close falls.** The slice that closes next is sent about 3 s into the burst, within 0.7 s. If the close comes just then, those fixes
would have to be saved at over 2 million a second, and no order helps. The earlier figures of 0.004% and 0.8% came from runs that did not control this. Here the close is 5 s into the burst, unless the row says otherwise.

| build | backlog's p99 | sent in time, and `late` |
|---|---|---|
| old | 6.1 s; 7.3 s | 3.1%; 5.7% |
| a queue of 5 s, and cheap refusals | 5.5 s | 3.0% |
| and urgent fixes split off, and no false slowness | 5.5 s | 0.35% |
| the same, with `--in-flight 1024` | 6.8 s | 1.0% |
| new | 7.3 s | 4.9% |
| new, after a full warm-up; `verify` passed | 4.6 s | 0.004% |
| new, with the close 9 s into the burst | 6.6 s | 12 fixes |
| old, likewise | 8.2 s | 404 fixes |
| old, one machine down | 7.8 s; 7.7 s | 5.9%; 3.8% |
| new, one down | 9.2 s | 4.9% |
| new, one down, after a full warm-up; `verify` passed | 9.5 s | 2.9% |

The other rows had 5 s of warm-up, so their nodes had to get the burst's memory fresh from the system. Their answers were not checked. We infer that a cluster which cannot even read the urgent fixes before
their close gains nothing from ordering them. **With one machine down we see no gain, and the p99 is worse.**

- **A longer queue alone did nothing for lateness.** We had thought that the window sent the nearest close first. But a tenth of the trackers deliver late, so every large request has a fix for the next
  close, and all had the same deadline. Now a request that must wait is split, and those fixes go ahead alone.
- **The queue holds 4 s, and 1.5 s once requests are refused anyway.** Always 4 s made `burst` take 27 and 13 s to recover on two machines. With both lengths it took 6.8 s on the second.
- **A node was judged slow in each burst that we looked at,** and handed over its shards in the midst of it. Its detection threads had lost the processors to its own ingest. That no longer counts while the process has half its cores.
- **A quarter of the backlog is rightly `late`.** Each reason is now worded once for an answer, and two generations of a hash map replace the exact order of use. We did not measure this by itself.

What is left is the cost of a fix. A node sent about 70 bytes for each in the burst, against 47 otherwise. We infer that leaders often cannot pack an entry then, because they do not wait for the state's lock.
Holding a seal back for fixes that reached a gateway in time would end the dependence on the close. We did not build it, since it delays alerts, and gateways would have to refuse the truly late.

## Senders that repeat

The fault tests' recorder repeats a request on another node after 0.5 s, and does not cancel the first. Its backlog of 8 million fixes crossed the network six to eleven times.
The window now counts fixes that turn out to be repeats as it counts hang-ups, and becomes short when they are an eighth of its work. Before, a single hang-up was enough.

| longest wait, with the outage 12 to 30 s into the run | one set of machines | another |
|---|---|---|
| old | 25.7 s; 20.5 s | 19.5 s |
| new, with a queue of 5 s | 23.5 s | 14.1 s |
| never short | 34.2 s | 24.3 s |
| 6 s unread before a refusal, not 1.5 s | 21.9 s | 18.2 s |
| 0.3 s in flight, and a queue of 1.5 s | 19.0 s | |

The last row was a little better, but so narrow a window would starve clusters with distant sites or long batch intervals. Ten minutes into a run, the new build had a wait of 13.0 s, and 63,122 timely fixes were `late`.
The [final check](final-check.md) had 29.4 s and 865,582, on other machines. No other promise was broken.

What is left is the refused bodies, which are read to the end so that the refusal arrives. On the slowest node, the tunnel and the host took half the time. Sparing those bytes needs a small TCP window and a close
without reading. A client that writes before it reads would then get no answer, so we did not build it.

## A retry storm

Two machines ran `bench --vehicles 2400000 --interval-s 1 --storm-s 40`, and offered 2.3 million points/s. Polite senders of that fleet got 1.53 million saved, so this is one and a half times the capacity.
The old build refused up to 1,000 requests a second on each node, each on a new connection, and had no time left for saving.

No body is sent before the TLS handshake. So a host whose senders hang up while its uploads queue has its new connections held for 1.5 s, and those that are closed by then are dropped.

| build | points/s saved | back to normal after | steady senders' `late` |
|---|---|---|---|
| old | 357,000; 433,000 | 32 s; 18 s | 1.5% both times |
| holding connections | 765,000 | 2.2 s | 0.002% |
| new: bodies on their way also count as the host's queue | 747,000 | 5.8 s | 0.003% |

That is 49% of the capacity, where the aim was 80%. `verify` passed on the last run, which was too short to have any event. At 3 million points/s the old build saved 349,000; we did not run the new one there.
In the second row, each node still got 200 to 400 requests a second whose bodies broke off. We infer that the client goes on connecting after a request has found another connection, so those outlast the hold.
A storm from many addresses is not held back at all.

## One slow machine

A gateway waited up to 2 s for a call that was stuck on a slow node's link, though that node had long handed over. Now it repeats the call once all its shards have other leaders.
Our first version also watched the repeats, and sent some fixes twice for no reason, which two simulation tests caught.

With `4705785` under the recorder, a link of 20 Mbit/s stalled ingest for 1.18 and 0.62 s, where it had been 1.95 s. Jitter of 400 ms stalled it for 1.17 and 1.16 s, as before. All promises held.
The aim of 1 s is missed. The recorder makes its third try after 1.125 s, so we infer that its second went to the slow node. In the simulation's 72 slow cases, the first version lowered the longest stall from 2.3 to 1.8 s.

## Over the memory limit

A node over its `memory` refused every token. Now it refuses those that have lately offered at least half as much as any other, and the rest at a sixteenth over. Leaders cannot tell tokens apart, so they use the higher limit.
With an eighth, `swamped` peaked at 700 and 724 MiB of the 768 allowed; with a sixteenth, at 694. A sender that shares the flood's token still waits for as long as the flood lasts.
