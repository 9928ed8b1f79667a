# W20: senseless plans are taken, and the log can be wrong

State: fixed, by [one commit for a change and its entry](../one-commit-with-the-entry.md). The rest is as it was found.

**Found by** a model that reviewed release 0.6.0.

**How it showed.** A plan could have a route of two equal points, or a zone both secure and forbidden. The log can record an order that failed, and racing changes can commit against the order of their stamps.

**Cause.** Nothing checked the plans. Orders and destinations are [entered before they are made](../changes-in-the-log.md), and a stamp is taken before its commit.

**Fix.** Saving such a plan gets 400. Stored ones stay. A change that got 429, such as destinations that found no room, now has a `change.refused` after its entry, as one with 409 had.
None has been tried for a 503, whose outcome is unknown, or for the order of stamps: each order would have to share one command with its entry.

**Test.** `a_plan_that_no_drive_could_keep_to_is_refused`, and `the_log_says_that_a_list_does_not_apply_if_it_found_no_room`, seen to fail. `open_w20_*` is the expected failure.

**Cost.** One more short entry for each such 429.
