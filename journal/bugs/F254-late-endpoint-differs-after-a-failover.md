# F254: an endpoint that catches up can get an alert that a live one never got

State: open

**Found by** an independent tester (a model), who was checking the fix of F23, with the script `dispatch3/late-endpoint-differs-after-a-failover.py`.

**How it shows.** A member of a held convoy is tagged between the close of its last slice and that of its end, and the coordinator is killed at once. Of two endpoints that filter by tag or priority, only the one that was down
gets the convoy. It showed in 4 of 4 runs of one seed, and not with another.

**Cause.** Not confirmed. The successor may assess the last published slice again with the new tags, after the live endpoint has passed it.

**Fix.** None has been tried, for lack of time. The script's control has not been run, so it is not yet an expected failure.
