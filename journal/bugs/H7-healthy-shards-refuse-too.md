# H7: healthy shards refuse positions while another has no leader

State: open. It was known from the design.

**How it shows.** No slice is published while one shard has no leader. The others refuse all positions once 360 slices wait, or 30 if their leader uses half of its `memory`.

**Cause.** A shard holds each fix in memory until its slice is detected, and takes checkpoints only as slices are folded in.

**Not attempted.** Higher limits would only move the refusal, since the brief's load adds about 10 GB an hour to a node. A fix needs checkpoints without an outcome, and detection that reads overdue slices back from the archive.

**Test.** `open_h7_shards_with_a_leader_go_on_saving_however_long_another_has_none`.
