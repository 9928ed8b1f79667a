# N891: `nearby` waits for the shard of its own vehicle

State: open. Found by an independent tester (a model).

**Steps.** Pause two of six nodes, so that some shards have no leader. Ask `/v1/nearby?vehicle=ID`. Around a healthy shard's vehicle it answers in 1.6 s. Around the others it had not answered after 20 s.

**Cause.** It first reads that vehicle's track, and `read/tracks.rs` tries for 30 s. No answer is possible without the track, so only the refusal is late.

**To try.** Give that read to `unless_absent` as well, and refuse as soon as the shard is absent. Replays share the read, and should still outlast a slow failover.
