# W4: after a loss, untouched groups get new IDs too

State: fixed by [the reset in the feed](../reset-in-the-feed.md). After a real loss, the new IDs are a stated limit. What follows is from before that.

**Found by** a developer (a model), as a cost of [the restart of the groups](groups-after-start-empty.md).

**How it shows.** After any log has lost a slice, a convoy whose positions and events are all whole ends as `silent`, and starts under another ID a slice later.

**Cause.** Nothing can tell which groups a loss has touched. A shard keeps a group's size, and not its members.

**A fix** needs a stage that deals the rosters back to the shards. It would spare few groups in a small cluster: with half of the shards lost, one convoy of five in 32 has no member on them.

**Expected failure.** `open_w4_…` in `simulation/lost_logs.rs`.

**After a `trust-disk` that loses nothing** ([N256](N256-lossless-trust-disk-fails-verify.md)) the restart cannot be left out. The last copy's disk is the same whether or not the lost ones published more slices,
and if they did, readers hold groups that only a restart ends.
