# F103: a node goes on serving alerts and groups that retention has deleted

State: fixed

**Found by** an independent tester (a model), on the connectors, with the script `connectors/deleted-alerts-still-served.py`.

**How it showed.** Two periods after a convoy, the node that had a follower still gave its events, and one that had been asked for its groups still listed them. Other nodes gave 404.

**Cause.** The feed's tail keeps the last four slices with events, and two caches keep the last rosters. All three were bounded by number, and none by age.

**Fix.** Most nodes do not know where retention stands, so the caches are bounded by age. The tail answers only cursors of the last ten minutes, which is the shortest period allowed. A cached roster
is given for a minute, and is then asked for again.

**Test.** `no_cache_outlasts_the_retention_of_alerts`, in `node/tests/simulation/compaction/waits.rs`. It does not reach the cache of the HTTP layer, which only the script covers.

**Cost.** Paging through one old slice for minutes folds it again each minute. Its groups can be served for two minutes after its deletion.
