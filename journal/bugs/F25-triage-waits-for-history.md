# F25: a slow or dead store stops triage after a change of coordinator

State: fixed

**Found by** an independent tester (a model), on history, with the scripts `history/store_latency_stops_triage.py` and `history/dead_store_stops_triage.py`.

**How it showed.** After one restart of the coordinator no silence was raised, and a webhook with `min_priority` got nothing. The status named no cause. One lost file did the same for good.

**Cause.** Triage began by reading the last 200,000 meetings, which in a small fleet go back years. They serve only the list `earlier`, but everything waited for them. Failures were logged at the level debug.

**Fix.** The meetings are read by a task of their own, which triage awaits for 250 ms. It goes back in steps that double, and repeats a step that fails, so a lost file hides only its own step and the older ones. If no round ends for 20 s while slices are published, the status has a problem with the cause. [F25-ledger-pages.md](F25-ledger-pages.md) has the node's part.

**Test.** `a_new_coordinator_raises_silences_although_the_old_meetings_cannot_be_read` and `the_status_says_so_for_as_long_as_triage_has_stopped`, in `api/tests/http/triage.rs`. The second checks the report; its wording in the status has no test.

**Cost.** An alert that is raised before the meetings are in keeps a short `earlier`.

**Other ways.** A longer timeout was not tried: it would have mended only the slow store.
