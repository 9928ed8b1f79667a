# N781: a restart of all nodes after a flood gets a steady token refused

State: fixed. 0.6.1 has it.

**Found by** an independent tester (a model), in [the check of the promises](../promises-after-the-new-pipeline.md).

**How it showed.** 400,000 vehicles had sent for two minutes to three nodes of 1,024 MiB. Another token's flood of 12 s cost them nothing. All nodes were killed and restarted 48 s after it.
For the next 95 s, the fleet's senders were refused with "memory is at its limit", and 296,281 fixes that were sent in time ended as `late`. The nodes used 0.3 cores each, on average.
The refusals ended about 140 s after the flood, when its fixes expired. That run also had a carrier's outage and another kill in those 95 s. `IngestTime` allows 30 s from a burst's end.

**Steps.** Start three nodes with `memory` 384 MiB, `clock-speed` 2 and two tokens. With one, let 80,000 vehicles report every 8 s, without retries. After 75 s of real time, flood with the other from
250,000 new vehicles. Ten seconds after the flood, kill and restart all nodes.

| build | the flood's saved fixes | restart | the steady token's worst 5 s, from 5 s after the restart |
|---|---|---|---|
| `4612f071` | 4.4 million | no | all saved |
| `4612f071` | 5.0 million | yes | 68% saved |
| `99b3ecac` | 5.3 million, the most that it took | no | all saved |
| `99b3ecac` | the same | yes | 78% saved |
| 0.6.1 | 4.4 million | yes | all saved |
| 0.6.1 | 5.2 million, the most that it took | yes | 45% saved |

**Cause,** by reading. The tokens' ledgers in `node/src/ingest/reservation.rs` are only in memory. A follower learns them from its leader, but after a restart of all nobody has them.
The steady token's old fixes are then on no account, so its whole pace counts as growth, and that does not fit beside the flood's fixes. Retries raise the pace that it offers.


**Fix.** There were two causes, and each has a test that was seen to fail.

| cause | fix | test |
|---|---|---|
| The ledgers were lost. | While one of its shards is half full, a node saves them every 2 s (`ingest/saved_ledgers.rs`). A flood that comes only after a restart already stops short of what a young token will use. | `a_large_steady_token_is_still_told_from_a_flood_after_all_nodes_restart` |
| A backlog looked like a higher pace, and its retries kept it so. That needs no restart: any outage does it. | A token may always come to hold what its median slice brings over the time for which fixes are held, if that fits. An outage leaves just that room. A flood of under a minute has a median of none. | `a_steady_token_catches_up_after_an_outage_while_a_flood_fills_the_shard` |

**Not chosen.** Crediting a token with the fixes that are on no account needs no file, but a flood could claim the same fixes. Entries in the shard's log would cost every shard a write, in all clusters.

**What is left.** A token that was silent for over half of the last 140 s has no median either.
