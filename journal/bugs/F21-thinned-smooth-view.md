# F21: the cluster and the reference gave different route events for fast trackers

State: fixed

**Found by** an independent tester (a model), on detection, with the scripts `detect/fast-tracker-routes.py` and `detect/doubled-fixes-routes.py`. Another, following
leads, showed with `answers/failover-doubles-route-start.py` that a failover then starts an episode twice.

**How it showed.** A tracker with five fixes a second corrected its position by 200 m. The cluster raised the detour a minute before the reference did, and `verify` failed for good.

**Cause.** A look thins a view to two fixes a second, and cleans it. It skipped the cleaning if the shard knew the view to be smooth. But that was known of the view before
thinning, and three possible steps can thin to one impossible step. What the shard knows also depends on fixes that came after the close, so a second run could take the other branch.

**Fix** (`look/tracker.rs`). The shortcut is taken only if thinning dropped nothing, when it cannot change the result. This is not behind the cluster version: the reference
of 0.4.0 already gave these events, and a node of 0.4.0 did not even agree with itself. [F35](F35-rerun-by-other-rules.md) covers a slice that such a node has published.

**Test.** `knowing_that_a_view_is_smooth_changes_no_event`, in `routes/tests/routes/replication.rs`. The generator has no tracker that fast, which is why no test had met it.

**Cost.** A tracker with over two fixes a second is always cleaned.
