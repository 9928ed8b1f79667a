# A slow machine stalled ingest for up to 9.5 s

State: fixed

**Found by** CI, where 2 of 67 scenarios failed on `2b0f53e`. Its last lines named only one, `slow-bandwidth`, and showed its step of 250 kbit/s.
That was misleading: the line was merely the report's last, and here the stalls came at 1,000 kbit/s.

There were two causes. That the second was CI's other failure is an inference: it failed two scenarios that run at the same time.

## Followers stayed loyal to a leader whose own connections were full

A node's Raft messages go on the connection that it opened. Its answers to pulses go on the one that the asker opened. A narrow uplink is shared by connection,
so the first can hold seconds of entries while the second is empty. The slow node knew within 0.8 s that it was slow, but its order to take over waited in that queue.
Its followers were meant to desert it [by themselves](../slow-machines.md), and they judged by their own pulses, which were prompt.
At 250 kbit/s the turn of each connection takes so long that the answers are late too. That is why the narrower link did better.

**Fix.** An answer to a pulse carries the node's own round trip. If it says that it is slow, its followers count that one too (`Peer::log_delay` in `base/peers.rs`).
We did not have them desert every leader that calls itself slow. One with a slow disk hands over in one step, and an election would race with that.

**Test.** `a_leader_whose_own_connections_fill_is_replaced_though_it_answers_promptly`. The simulation had missed it because its network has one queue for a node's calls and answers.
On its six seeds, ingest stalls for 1.5 to 1.7 s without the fix, and 0.6 to 0.9 s with it. Two earlier forms of the test passed without the fix.
Their traffic was sparse, so a growing queue left gaps between the leader's messages, and the followers deserted it for those.

## A new coordinator sent a distant follower its backlog for every read

The logs showed one *sound* node taking another for dead. In 6 of 9 such cases the silent one had become the coordinator 1.4 to 2.3 s earlier.
Sampling its runtime thread showed it busy for up to 2.7 s on end, and a profile of just those spans showed log entries being read, copied and sent.

Raft *probes* a follower until it has answered an append, and repeats the probe for each answer to a heartbeat. A probe carried the follower's whole backlog, up to 256 KiB.
Each linearizable read is a heartbeat. So for one round trip of the slow follower, every read of the control log cost a copy of the backlog.
With two cores a node has one runtime thread, so the coordinator fell silent, and with the slow node that made two of three.

**Fix.** A repeated probe has no entries (`Group::probe_again` in `replica/src/group/inbox.rs`). A follower that missed the first probe catches up one round trip later.

**Test.** `a_new_leaders_reads_do_not_each_send_a_far_follower_its_backlog`. Without the fix, 400 reads send 1.5 MB for a backlog of 10 kB.
Its first form had a backlog of 100 kB and passed without the fix: a simulated disk caches only 16 KiB of the log, and a probe never carried entries that had left the cache.

## What each fix gained

The longest stall of each run, in seconds. The limit is 3. Up to six scenarios ran at once on eight cores, with seeds 1 to 3, and some beside a build.

| code | `slow-bandwidth` | `slow-jitter` | `slow-delay-350-to-1200ms` |
|---|---|---|---|
| `2b0f53e` | **4.1, 9.5, 6.8** | **3.1**, 2.9 | **3.2, 4.0** |
| the first fix | 1.5, 2.8, 1.6 | | |
| both | 1.5, 1.6, 1.8 | 1.5, 1.6, 2.5 | 1.3, 1.3, 1.1 |

Six more runs with both fixes shared those cores with a nine-node scenario, the simulation's tests and a linter. Five of them failed, with stalls of up to 64 s.
A scenario needs about one core, and these had less. `nice` did not help, since Linux's autogroups share a core equally between sessions.

That is T10, which is open. Its expected failure is `open_t10_*`, in `node/tests/simulation/full/busy.rs`. On all three nodes each job waits 250 ms, and each message up to as long.
That alone stalled ingest for over 3 s in 3 of 72 runs. With 800 ms more on one machine's messages, two thirds did, for up to 19 s. It models the waits of starved processes, and not their late timers.

## Not adopted

The stall of 2.5 s came with 800 ms of jitter, and its logs were not kept. One guess is that a follower forgets a leader's round trip when a pulse fails, and so is loyal again until the next is answered.
[A patch](../experiments/shun-after-a-missed-pulse.patch) keeps it. But 18 more such steps without the patch stalled for at most 1.2 s, so we could not have shown a gain, and did not run it.

## What else changed

A failed run now ends with a line for each failure. Each report gives the worst value beside each limit, and the requests of its slowest batch. [The margins](../fault-margins.md) are from those.
