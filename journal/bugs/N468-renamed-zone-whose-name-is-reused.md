# N468: a renamed forbidden zone ends its `entry` and raises a second, if its old name is used again

State: fixed by [one past for all rules](../one-past-for-all-rules.md). What follows is from before.

**Found by** an independent tester (a model). Release 0.6.0 passes.

**How it showed.** A truck stood in a forbidden zone. Between two closes, (a) `gate-1` became `gate-0` and `gate-2` became `gate-1`, or (b) `port` became `port-old` and a new `port` was drawn round it. The feed got a false end and a second start.

**Cause.** A rename was known only by the old name being no longer forbidden and no longer holding the place of entry.

**Fix.** Case (a) is fixed. If a truck is clear of the zone of that name, and that no longer holds the place of entry, the visit passes to the forbidden zones which hold that place and which it has not left.
Case (b) is open. To triage it looks like a plan that forbids another zone over the same place, which is a new entry. Telling them apart needs a stored identity for zones.

**Test.** For (a), `giving_a_renamed_zones_name_to_another_changes_no_alert`, which failed before. For (b), `open_n468_*` and `tests/known-bugs/cluster/fixed/N468-renamed-zone-whose-name-is-reused.py`, expected failures.

**Cost.** None.
