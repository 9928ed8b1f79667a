# K45: nodes that are short of CPU take each other for dead, in a loop

State: [fixed from five nodes on](late-peers-are-taken-for-dead.md#the-loop-removed-from-five-nodes-on), by a part of what is described here. The fix of `260ebc48` was undone: with it, `slow-loss` twice stalled ingest for over 3 s, against 1.2 s without. Its code is in [a patch](../experiments/slack-and-intake.patch).

It includes H2, H10, U6, T10 and T11. [The earlier attempts](late-peers-are-taken-for-dead.md) have a file of their own.

**Found by** the developers (models), in `one-stays-off-30` and `five-copies-30`.

**How it showed.** Thirty nodes on four cores gave no status for 90 s after a power loss.

**Cause.** Every limit on a peer's silence was fixed, and each that ran out made more work.

- A silence closed all connections. It also stopped the logs' messages to that peer, which then lost its leaders too.
- Elections, detours, hedges, surveys and the mark `Slow` each had a limit of their own, which `Leeway` did not lengthen.
- Heartbeats, pulses and retries kept their pace however late the answers were.
- A node with a backlog was slow even if its peers had one too, and a full node handed over to one that had just been full (U6).
- A probe dropped its handshake after four silences (H10).

**Fix.**

- `node/src/base/slack.rs` measures how late most peers are, and all those limits grow by that. Polls and heartbeats grow rarer. A leader tells its followers its slack.
- `net/src/peer.rs` fails a silent peer's calls, but keeps its connections and notes for four more silences. Pings back off. A slow handshake goes on beside the next, for the 5 s that the other side allows.
- A backlog that most peers share is excused, and a full node hands over only to a steady heir. A slow node still takes any heir, or the third slow machine in a row would stall ingest.

All are seed 1, one run each, on cores with no other work.

| scenario | cores | before | after |
|---|---|---|---|
| `one-stays-off-30`: alerts resumed with 3 and 5 copies | 4 | not in 90 s | 2.7 and 5.7 s. An early form: 1.9 and 7.8 s |
| the same | 2 | failed before any fault | an early form **failed** too |
| `five-copies-30`: slowest alert, limit 2 s | 4 | | an early form: **7.7 s** |
| the same | 6 | | 0.5 s |
| `zone-lost-30`, likewise | 6 | | 1.0 s |

**Failed attempts,** in the simulation.

- Longer limits alone stopped the elections, but where the work only just fitted, alerts still took 36 s, against 44 s. With rarer polls they took 3.6 s.
- Lateness at first faded with time. With rarer pulses it had faded before the peers heard of it, and the elections came back. It now fades with each answer.
- A wait of over 3 s at first always counted as an absence. On two cores the slack then stayed near 0.6 s, with round trips of 2 s.

**Test.** The simulation has a shared `Processor`. In `node/tests/simulation/busy.rs`, `elections_stop_while_all_nodes_are_late…` and `nodes_whose_work_only_just_fits…` were seen to fail without the slack.
Three tests in `net/tests/network.rs` were seen to fail with the old `peer.rs`. The shared backlog has an assertion in `lag.rs`, which was not run without the fix. The full node's handover has no test.

**Cost.** A machine that fails just after the whole cluster was late is replaced up to 3 s later. After a cut of under 1.5 s, a link may come back only with TCP's next retry.

**What is left.**

- A reading of a clock that took 500 ms was discarded, and if all did, no slice closed. That is [fixed](../three-stops.md).
- Work that does not fit the cores is late, whatever the limits.
