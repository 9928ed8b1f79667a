# N440: a log waits for `trust-disk`, and no node says so

State: fixed

**Found by** a developer (a model), in the simulation's seed 887. It was not tried on real processes.

**How it showed.** A node restarted, and soon afterwards another lost its disk. A shard then stayed without a leader for good. Status said only `catching up, or without a leader`.

**Cause.** The restarted copy had recovered from the leader, and so backed no log shorter than the leader's. That disk was lost before either other copy had its last entries.
The wait is right, since the restarted copy may have acknowledged those entries and forgotten them, and `trust-disk` ends it. But only a copy that was still recovering asked for that order.

**Fix.** A copy without a leader also asks while a peer is absent, and no log among those that answer is long enough. Elections and recovery are unchanged.

**Test.** `a_copy_that_has_recovered_from_a_disk_that_is_then_lost_asks_for_the_operator` in `node/tests/simulation/leaderless.rs`, seen to fail with all six seeds.

Seed 887 replays exactly with `--cfg tokio_unstable`, as in CI, and then passes. It had failed in 5 of 30 runs, which fits a build without that flag.
With 20 other seeds for tokio's generator it failed 4 times before the fix, and never after it.

**Cost.** Status can name `trust-disk --all --accept-loss` when waiting recovers everything, as an independent tester (a model) showed. It does so if a copy's peers are paused while it catches up after a restart.
It used to say `catching up, or without a leader`. A node cannot tell a peer that is away from one that is lost for good, so the advice is conditional, in the same words as during any recovery.
Following it lost none of 20,103 confirmed fixes, over 7 orders. It could be left out while fewer than a majority answer, which has not been tried.
