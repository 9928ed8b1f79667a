#!/usr/bin/env python3
"""A restore goes by its backup's retention, and so deletes history that a later order has said to keep.

Promise (history.md): only retention and erasure delete a saved position.
Steps: `retain 1h`. Save a fix, and back up. `retain forever`. Restore, and wait 75 minutes.
The period is 72 s of real time, so that it outlasts the 20 s for which the backup may be tried.

--control: the backup comes after the second order.
"""

from restore_kit import *

cluster = Cluster(27600, 50, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
admin(cluster, "retain", "1h")
save_one(cluster, "truck")
steps = [lambda: back_up(cluster, "nightly"), lambda: admin(cluster, "retain", "forever")]
for step in reversed(steps) if CONTROL else steps:
    step()
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
cluster.boot(0, 1, 2)
Load(cluster)
has_it = lambda: any(row.startswith("truck,") for row in export(cluster, "--vehicle", "truck"))
need(has_it(), "the backup lacks the fix")
wait_s(cluster, 4500)
is_kept, period_s = has_it(), cluster.status()["fixes_retention_s"]
verdict(not is_kept or period_s != 0, "the fix is kept: %s; the period is %d s" % (is_kept, period_s))
