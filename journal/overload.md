# Overload in a large cluster

[One admission window and one batch interval](admission.md) have since replaced the queues and beats below.

## The problem

At 64M vehicles on 30 small machines, [alerts fell a minute behind](scaling-again.md). Shards kept losing
their leaders, and slices took many attempts. Only a gateway whose own detection was strained refused anything.

We reproduced it with 18 nodes on four cores, six of them on one, and 1.5M points/s offered. 0.2.0 saved
3.5M fixes and then nothing for a minute. Its logs had 2,965 changes of leader, and alerts were 57 to 68 s late.
All local runs here shared their machine with builds, so they show a direction and no more.

There were five causes. Each showed only when the one before was gone.

## 1. Nothing bounded the work in flight

A gateway held 400,000 fixes a core, whatever the cluster could do. Calls then outlasted their 2 s, and were
sent again while the first copy was still queued. We weighed three controls, and built the last.

| control | why not, or why |
|---|---|
| Admit a share that falls with the slowest node's lag | Its gain grows with the offered load, and the signal is 0.4 to 2 s old. At ten times the capacity it would swing. |
| A rate for each gateway, set by the coordinator | It needs each gateway's demand, and stops working when the coordinator is the slow one. |
| **A window: what this gateway had answered lately in 0.75 s** | A request goes in only as one comes out, so there is nothing to tune and no signal to be late. |

A request is answered when its slowest shard is, so every gateway goes at that shard's pace. Two details matter.
Requests wait at the gate before any is refused, because a refused sender stays away for a second, and a window
of 0.75 s would drain and then shrink. And a shard with no leader is left out, or two dead machines would stop all ingest.

## 2. Applying fixes made nodes look dead

With the window and [stretched beats](ingest-beat.md#under-load), the same 18 nodes still had 1,936 changes of leader,
and alerts 19 s late. Batches of up to 256 KiB were applied on the two threads that also answer heartbeats. On a busy core, with
page faults for new vehicles, that can pass the 300 ms of silence. Batches over 16 KiB now go to other threads, and a
backlog yields after each entry.

The next run had 283 changes, alerts within 6.0 s, and 310,000 to 480,000 points/s in all but one of its middle 5 s spans. It was
offered only 1M points/s, by a sender that kept no queue of its own, so not all of that gain is the code's.

That move brought a bug. A batch took its thread first, and then waited for its shard's lock. So two followers that detection was reading
stopped the node's leaders too, and at 8M on three local nodes the p99 of acknowledgements rose from 86 to 445 ms. A batch now takes the lock first.
The runs below were all made before that was mended.

## 3. Detection needs the machines for a while

Ingest has the more urgent threads, and an overloaded cluster never runs out of it. So the coordinator shuts all
gates while a slice is 3 s overdue. Lateness alone was not enough of a signal: with two machines down a slice is overdue for good,
and the other shards should go on. So some node must also have compute work or a backlog. Even then ingest keeps 3 s in 10.

This costs capacity. While one machine finishes its part, the other 29 are idle.

## 4. Our own sender was the flood

On the 30 machines, with all that in place, senders retried about 55M fixes a second to get 4 to 7M saved. We had called a refusal
cheap because the body is not parsed. But it still crosses the network, and here that costs as much as saving it.
The sender now has a window that narrows with each 429. A sender that ignores refusals still takes capacity that way.

That run also stuck for good at the first slice with a million new groups: the coordinator's runtime stalled for 0.3 to 0.9 s in each
attempt, and it was deposed 16 times. We infer that it was sending each source the list of wanted groups. The
[rewritten slice](slice-pipeline.md) sends those from the owners, and the stall did not come back.

| 64M on 30 machines | saved, of 8M points/s | published after the close | late |
|---|---|---|---|
| 0.2.0, on other machines | a fifth was never sent | about a minute | 1.4% |
| causes 1 to 3 | 4 to 7M, then almost none | 3 to 10 s, then stuck | |
| the sender's window, and the new slice | about 7M | 3.6 to 7.2 s | 4% of 24 senders' fixes, of 27 |
| the same, with segments sent before the close | about 7M, from the 13 senders that had ended | 4.2 to 7.8 s, in 15 slices | 2.5% of those senders' fixes |

So 64M is now overload that is survived, and not a load that is held. Before the first full slice, the cluster saved all 8M points/s.
In the third run a client had the slices after 5.6 to 8.1 s, but for the two with over a million events: those took 17.0 and 12.6 s. It
reads 300 to 400 MiB of JSON for each through one overloaded node. The runs used `--duration-ms 60000`, and all groups began at once.

## 5. A vehicle costs time, however seldom it reports

No control of the rate helps here: the cost falls due 55 s after the fixes are saved. We had reckoned that memory
would run out first, and it did not. The cure has to act in advance, so it is a plain limit: a shard with its share of
2.5 million vehicles a core takes no new ones. A measured limit would come a lateness too late.

| 24M vehicles every 40 s, on three small machines | vehicles in a slice | slowest alert |
|---|---|---|
| 0.2.0 | 23.8M, until memory stopped all ingest | 37 s at the coordinator |
| with the limit | 15.2M | 6.9 s at the client |

Fast cores could carry more, and are refused it. At the usual rates of reporting, ingest fills them first.

## The price: one slow machine paces all

With the gate, one starved leader held six nodes to under half of their load, until its leads happened to move. So a node that lags for 5 s, beside two fellows that
do not, hands them its leads. At first they came back after 10 s, since a slow node keeps up as a follower, and the median
acknowledgement was 151 ms, against 18 ms in a run where they stayed away. It now rests for 2 minutes. Only a unit test covers that rule, and no fault scenario starves one node.

## Shares are not even

A gate's width and a sender's window both grow and shrink in proportion to their traffic, so nothing pulls two of them together. With 32M on
twelve slow machines, one sender had no batch saved for 89 s. In the `swamped` scenario, a patient client waits for about as long as a flood
lasts. We built a pull for each ([patch](experiments/even-shares.patch)), and kept neither.

| change | result |
|---|---|
| Every gate gets the same few fixes on top of its width | In the gate's unit tests, a gateway that came late had three quarters of its share or more after a minute. But the queue at the shard grew to over 1 s, and requests were refused after they had been read, which another test forbids. |
| A narrow window widens after 3 answers, and a wide one after 12 | Eight senders offered 2M points/s to three one-core nodes, once each way. They had 154,000 to 232,000 each before, and 115,000 to 212,000 after. We infer that a minute is too short for the pull to show. |

Neither would help against a sender that ignores refusals. [Shares for each token](waiting-for-a-parser.md#a-flood-and-a-modest-sender) do.

## The test

`convoy-faults run overload --timed` has twelve nodes on three cores. On 0.2.0 the slowest alert took 48.8 s, and recovery 72 s. On the
new code it took 2.5 and 5.9 s in two runs, and recovery 3 s at most. Those two were offered less, as the scenario measures the capacity
with waiting clients, whom a stretched beat slows. It now measures with four times as many.
It then passed with 4.5 s, and with all twelve nodes and the checker held to two cores, 7.0 s. That last run was offered 767,000 rows/s, and 0.2.0 815,000.

With those clients `burst` recovered in 2.6 to 22 s in two runs, and in 1.9 to 11 s in one of 0.2.0. In the run that we watched, the node that we asked refused
for its memory limit and not at its gate. So that scenario says little about the gate.
