# A cluster that is short of CPU takes its peers for dead, again and again

State: [fixed from five nodes on](#the-loop-removed-from-five-nodes-on). An earlier fix, `260ebc48`, was undone: with it, `slow-loss` twice stalled ingest for over 3 s, against 1.2 s without.

**Found by** the scenario `one-stays-off-30` on four busy cores: no alerts in 90 s after the power loss. One node marked a peer down 434 times, while the round trip to its nearest peer reached 1.3 s.

**Cause,** from the logs and the code. After 300 ms of silence, all calls to a peer fail and its connections close. Calls are then repeated, over new connections and detours, and that work keeps the peers late.
A peer that was found again got as much more time as its handshake took, but its first prompt answer took that away. A busy peer is prompt and late by turns, so this never ended.
The scenario's proxy and senders share the cores, and so add to the delay. [An earlier loop](reconnecting-never-ends.md) was of the same kind.

**Fix.** `Leeway`, in `net/src/peer.rs`. A peer that twice in 10 s is back within 1.5 s of being given up gets 1.5 s more, until it has not been late for 10 s.
If it dies meanwhile, its calls fail that much later. Elections and the mark `Slow` keep their own limits.

Every run, all with seed 1 on a shared machine of 32 cores. Its load varied much, so the rows do not compare exactly.

| code | cores | load average | alerts resumed with 3 copies | with 5 | verdict (limit: 10 s) |
|---|---|---|---|---|---|
| before | 4 | not noted | not in 90 s | | failed |
| before | 16 | about 115 | 1.7 s | 7.6 s | passed |
| before | 4 | about 125 | no status in 90 s, before any fault | | failed |
| before | 4 | about 330 | not in 90 s | | failed |
| after | 4 | about 90 | 9.3 s | 12.2 s | **slow** |
| after | 12 | about 90 | 3.4 s | 6.3 s | passed |

With the fix, these passed in one run each: `zone-lost-30`, `pause-at-close`, `link-congested-of-five`, `medley`, `slow-loss`, `slow-delay-350-to-1200ms` and `slow-network-in-spells`.

**Test.** `a_peer_that_is_prompt_and_late_by_turns_is_given_up_only_twice`, in `net/tests/network.rs`, fails without the fix.

**What is left.**

- Five copies come near the limit even on 12 or 16 cores. In the run on 16, a coordinator took 3.4 s and its first alerts 4.2 s more.
- In the first run, a node found itself slow and well by turns, and handed over its leads 34 times. That may be a second loop.
- The log says "silent for 300 ms" also after a longer wait.

## An order that was lost

`trust-disk --all` was passed on once. In one run, 1,632 peers were marked down around the order, 5 of 29 nodes obeyed it, and the control log waited for ever.
The order is now repeated for 30 s to each member that gives no answer. A node that has started since it was given ignores it. The test is `an_order_to_trust_all_disks_reaches_a_node_that_is_silent_for_a_moment`.

## Where the time goes

On nine nodes, five copies resumed after 2.3 s: 0.4 s to start, 1.2 s for the [fence](../five-voters.md) and the election, and 0.7 s for the overdue slices. Three copies took 0.9 s from the order.
That run's stall of 10.2 s includes the 8 s for which the scenario itself holds the cluster down. Thirty nodes and their proxy saturate eight cores, and the rest is congestion.

Our first guess was polling: each gateway asks each holder of each leaderless shard every 15 ms. With that batched, thirty nodes on eight cores took 5.8 s, beside 5.4 and 5.9 s without. Two earlier runs with it, on a noisier host, took 11.6 and 16.6 s.

We then counted the frames that two nodes wrote, with that change, in a cluster that had collapsed under other programs' load before any fault. Writes rose from about 300 to 1,000 a second on a node.

| frames | share, roughly |
|---|---|
| pings and their acknowledgements: each link that waits pings all three lanes every 50 ms | 50% |
| answers | 20% |
| `Rouse`, for peers that are merely late | 9% |
| pulses, direct and relayed | 10% |
| searches for leaders | 6% |
| fixes | 3% |

So the load that keeps answers late is mostly that of finding out why they are late.

[A patch](../experiments/quieter-when-late.patch) on `a7cdd6ac` batches the searches, backs off the other polls, pings one lane in place of three, and rouses for two peers at most.
In its one run, on twelve shared cores at a load of about 80, alerts resumed after 1.8 s with three copies and 7.8 s with five. That shows no gain, and it changes how silence is judged, so it is not in the product.
Only its first two parts have passed the simulation's tests.

**Next.** Time it against the present code on a quiet machine, with the `slow-*` scenarios. Try giving every peer `Leeway` for a node's first seconds: most false deaths came within 2 s of the start.

## The loop, removed from five nodes on

`five-copies-30` failed once in CI, with an alert after 13 s. Its nodes and their proxy need 3.5 cores at rest, so four cores show the loop at will: both of two seeds collapsed before any fault, while the copies were being added, and stood still until they were ended.
One logged about 1,000 false deaths and 300 to 500 detours in its worst 10 s. In a profile of that collapse, searches for leaders, detours and rousing were the largest callers.

**The loop** is that each limit which runs out makes messages, and each message makes the next answer later. `Leeway` is for one pair of nodes, after two false deaths, so thirty nodes need 1,700 of them before it holds.

**Fix.** The slack of [K45's undone fix](K45-busy-nodes-suspect-each-other.md) is back, in `node/src/base/slack.rs`, with these changes.

- A silent peer's connections are closed, as before. We infer that keeping them is what stalled `slow-loss`: a new connection gets round TCP's long waits. That was not tested by itself.
- Clusters of up to four nodes have no slack, so the `slow-*` scenarios run as they did. Counting a node's peers instead **failed**: of six nodes, some share logs with only two or three.
- The slack is three times the lateness, and at most 2 s. With twice, the simulation still had 6 changes of coordinator in ten stalls, since rarer pulses meet only a part of each stall.
- Pings grow rarer with the slack. A search for a shard's leader pauses for 2 ms a node, up to 100 ms, where it had asked every holder each 15 ms.

On the same four cores, with the factor still two, the scenario passed in its one run: the slowest alert took 1.1 s, and the longest stall 1.2 s.

**Tests.** In the simulation's `full/busy.rs`, `elections_stop_while_all_nodes_are_late…` had 9 changes of coordinator without the slack, and `nodes_whose_work_only_just_fits…` an alert after 18 s.

**Cost.** A machine that fails within seconds of a spell in which most nodes were late is replaced up to 2 s later.
