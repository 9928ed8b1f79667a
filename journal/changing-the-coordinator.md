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
