# N42: an export window is not final after the clocks step ahead

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** Two consecutive windows both succeeded, and neither had a saved position.

**Cause.** The cluster does not follow a step without evidence. So an `until` that every clock had passed was still ahead of its stamps, and was taken for an open end.

**Fix.** An `until` between the cluster's time and its clocks gets 503, with the reason. Clients retry, and so get the window once it is final. An export by the fixes' own times promises no finality, and is not refused.

**Test.** `no_window_is_exported_as_final_whose_end_only_the_clocks_have_passed`, in `node/tests/simulation/holdover.rs`, seen to fail. The script passes.

**Cost.** Such exports wait for the cluster's time, or for `trust-clock`.
