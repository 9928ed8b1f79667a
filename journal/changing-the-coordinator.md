# Changing the coordinator of a large cluster

## The problem

With [990 nodes on thirty small machines](fan-out.md#thirty-small-machines), a change of coordinator delayed alerts by 10 and 21.5 s (K26).
We had blamed the handshakes of the nodes that turn to the control log's other holders. That did not explain why the worst came a minute later, when a copy was replaced and nobody had died.
The code showed more causes. The counts are from the simulation with 72 nodes, in `node/tests/simulation/succession.rs`, whose four tests all failed before.

| cause | change | before | after |
|---|---|---|---|
| Each change of the topology went whole to every node, within one heartbeat. At 1,000 nodes that is about 88 MB, and replacing a copy takes several changes. | A node gets a patch: a zstd frame that refers to the topology it has. It is made once for all. | 88,411 bytes a node, in a unit test with 1,000 | 50, or 23,596 if the node is over eight changes behind |
| A new coordinator has heard no heartbeat, so it took every member for silent and sent it an invitation. So did one that was late. | It waits until the heartbeats have had time to come, and then invites 16 at a time. | it called all 72 | under 48 |
| A stand-in takes the dead node's place, which is the first. So the lead went on to it: a second change, to a node with no connections. | With over 16 nodes, a fit coordinator stays while it is wanted at all. | a further change | none |
| Nodes had no connection to the other holders. | Each pulses them every 32 s. | one holder called in a minute | all three |
| A coordinator was slow after 0.4 s of lag against its idle followers. | Its proof grows with the nodes. | 0.4 s at 990 nodes | 3.2 s; the same as before under 128 nodes |
| Without a coordinator, 990 nodes offered their heartbeats to each holder four times a second, and gave up after 1 s, which is one silence. Each then fetched a whole topology from some other node. | They keep their usual pace, and wait for three heartbeats. | | no test of its own |

The limit of 16 invitations was not enough alone: in turns of 200 ms, the new coordinator still called 57 and 60 of the 72.

**Cost.** The coordinator of 990 nodes stays 2.8 s longer if it is truly slow. The control log's followers hold a connection from every node.

| not built | why |
|---|---|
| Handshakes on a thread of their own | The machine's two cores were full, half in the kernel. Another thread does not lessen that. |
| Patches field by field | Each new field of the topology would need its own code. |
| Put the stand-in last in the placement | The winner of the election would still hand over to the other survivor half of the time. |

## On thirty machines

**The question.** With these changes, do alerts come within 10 s on the thirty machines, at the coordinator's death and for 130 s after it? One machine cannot say, since its nodes share all its cores and have no real network.

**They did, in one run.** The code was `9ffca4dc`. The method was [the earlier one](fan-out.md#thirty-small-machines), with `--calm-s 120 --fault-s 130`.

| | the two earlier runs | now |
|---|---|---|
| whole after | 8; 19 s | 10 s |
| slowest alert before any fault | 1.86; 0.51 s | 0.83 s |
| a machine's 33 nodes are killed | 1.59; 1.59 s | 0.81 s |
| the coordinator is killed | 10.03; 2.88 s | 1.25 s, for 26,569 events |
| its copy is replaced | 7.80; 21.5 s | 0.63 s |
| the next coordinator begins after | 6.7 s, in the first | 0.2 s, and it stayed |
| connections that its machine accepted in 5 s | 1,910, in the first | 182 |
| timely fixes that ended as `late` | 6; 3,591 | 0 of 88M |
| fixes sent again | 14,424; 2.5M | 9,194 |
| acknowledgements: p99, slowest | 0.54, 4.7 s; 5.8, 19.6 s | 0.38, 2.1 s |

The slowest alerts took 1.66 and 1.57 s, in the two slices before the coordinator's death. About 100 s after that death, a further machine was lost by accident, and the next alerts took 0.82 s.
`verify` then found that 93.1 million fixes give the cluster's 214,183 events, in 168 s.

**What it does not show.**
- The old code did not run on these machines, whose speeds vary, and the build has other changes too. No single change was timed by itself.
- The worse earlier run also cut off a machine before the coordinator's death, and both asked for status every 20 s. This one did neither.
- A killed coordinator refuses connections at once. One that is paused, cut off or slow has not been tried at this size.

## What it costs elsewhere

Before is `2fcd4450`. Each `slow-*` scenario ran once with either build, each on a 2-core machine of its own, and all passed. For `scripts/bench-idle.py`, 30 nodes of either build ran side by side on each of ten such machines.

| | before | after |
|---|---|---|
| the twelve `slow-*` scenarios: slowest alert, of 10 s allowed | 4.8 s | 4.4 s |
| their longest stall, of 3 s allowed | 1.6 s | 1.5 s |
| an idle node's wake-ups a second: median, and range | 32; 27 to 39 | 31.5; 27 to 36 |
| its CPU a second | 2.9 ms; 2.6 to 4.6 | 2.75 ms; 2.3 to 4.7 |

The scenarios' "after" was an incremental build, which is slower. Four earlier idle pairs with that build gave 28, 52, 39 and 30 wake-ups, against 27, 33, 39 and 29. We did not find the cause of the 52.
