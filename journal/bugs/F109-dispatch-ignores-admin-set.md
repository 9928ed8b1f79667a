# F109: after `admin set duration_ms`, gatherings raise no alert

State: fixed

**Found by** an independent tester (a model), on the operator's tools, with `tools/set_duration_loses_gatherings.py`.

**Cause.** All of dispatch read `charter.settings`, which are the founding's. With a longer duration, triage looked for the members'
approach at a time when they were already standing, and took the field for a depot.

**Fix.** Of the settings that can change, dispatch uses `duration_ms` and `group_size`. Each use now takes those of its slice:

| use | slice |
|---|---|
| the approach, time together, and `since` in lists and messages | the group's birth |
| the largest group that can be alone, and the waits | the one being judged |
| whether others have taken a convoy over, on boards and in webhooks | the event's |
| where a replay begins | the raising |

A webhook's runner also kept the charter that it had started with, so it would have missed a change of settings or of cluster version
until it restarted. It now reads the charter for each page of the feed.

**Test:** `groups_are_judged_by_the_settings_that_were_set_since_the_founding` changes both settings, and fails on the old triage.
The last two rows of the table, `since` and the runner were mended by reading, and have no test of their own.

**Cost.** None.
