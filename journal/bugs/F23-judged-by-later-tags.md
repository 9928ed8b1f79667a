# F23: a webhook that catches up judges old events by today's tags and outlines

State: partly fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/dead-endpoint-judged-by-later-tags.py`.

**How it showed.** A truck was unwatched, or a zone redrawn, during an outage. The convoy that had matched was never sent.

**Cause.** Tags had no past, and only muted zones kept their former outlines.

**Fix.** Each assessment records its alert's tags and whether it was muted, and endpoints go by that. A zone that a webhook filters by keeps its former outlines.

That covers every alert that triage has assessed. Today's tags still decide for early warnings, for standing groups and crowds that are no alerts, and for what 0.4.0 assessed. They also stand in where a group has 16 or more owners or cargoes. A past for all tags would mend that, but one import can change five million, and it was not attempted.

**Test.** `an_endpoint_that_was_down_restarted_and_failed_over_gets_the_same_as_one_that_never_was`, in `api/tests/http/catching_up.rs`. It fails without either half. `a_late_endpoint_judges_a_standing_group_by_its_tags_of_then` shows what is left, and is expected to fail.

**Cost.** An assessment grows by its owners, cargoes and zones. Former outlines share the limit of 200,000 positions, past which the oldest go.
