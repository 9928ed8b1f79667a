# N891: `nearby` waits for the shard of its own vehicle

State: fixed. Found by an independent tester (a model).

**Steps.** Pause two of six nodes, so that some shards have no leader. Ask `/v1/nearby?vehicle=ID`. Around a healthy shard's vehicle it answers in 1.6 s. Around the others it had not answered after 20 s.

**Cause.** It first reads that vehicle's track, and `read/tracks.rs` tries for 30 s. No answer is possible without the track, so only the refusal is late.

**Fix.** The search reads its centre by a call of its own, `Service::centre_track`. That gives up on a shard when the search itself would leave it out, after 1.6 s, and the answer is 503. Replays still try for 30 s.
A deadline on the whole read would also have refused a track that is only slow to come from the object store.

**Test.** `the_centre_of_a_search_is_refused_soon_without_a_leader_while_a_replay_waits_for_one`, in the simulation.
