# F23: a webhook that catches up judges old events by today's tags and outlines

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/dead-endpoint-judged-by-later-tags.py`.

**How it showed.** A truck was unwatched, or a zone redrawn, during an outage. The convoy that had matched was never sent.

**Cause.** Tags had no past, and only muted zones kept their former outlines.

**Fix.** Each assessment records its alert's tags and whether it was muted, and endpoints go by that. A zone that a webhook filters by keeps its former outlines.

That covered every alert that triage has assessed, and left early warnings, groups that are no alerts, and groups with 16 or more owners or cargoes. A past for all tags had looked too large, since one import can change five million. But only the tags that a filter or a mute names matter, and only until every endpoint has passed the change. So each commit of tags now records the digests of the vehicles that gained or lost such a tag (`tags/former.rs`), and the coordinator sweeps those records.

Having triage record the tags of every slice's events was considered. It writes all the time for what is seldom needed, and says nothing of the slices that triage misses.

**Test.** `an_endpoint_that_was_down_restarted_and_failed_over_gets_the_same_as_one_that_never_was`, in `api/tests/http/catching_up.rs`. It fails without either half. `a_late_endpoint_judges_a_standing_group_by_its_tags_of_then` and `a_late_endpoint_judges_early_warnings_by_their_tags_of_then` guard the rest.

**Cost.** An assessment grows by its owners, cargoes and zones. Former outlines share the limit of 200,000 positions, past which the oldest go. So do former tags past a million gains and losses, or 9 MB. A cursor that is moved back behind a swept change meets the later tags.
