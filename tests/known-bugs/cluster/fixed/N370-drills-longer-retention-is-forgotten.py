#!/usr/bin/env python3
"""A longer retention that is ordered after a restore, before any `take-over`, is forgotten by the next restore on those machines.

Promise (backup.md): a restore keeps everything until `retain` is given again.
Steps: `retain 1h`. Save a fix, and back up. Restore. `retain forever`. Restore again, and wait 75 minutes.
The period is 72 s of real time, so that it outlasts the 20 s for which the backup may be tried.

--control: the first restore takes over.
"""

from restore_kit import *

cluster = Cluster(27600, 50, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)


def restore():
    cluster.stop(0, 1, 2)
    cluster.restore("nightly", [0, 1, 2])
    cluster.boot(0, 1, 2)


admin(cluster, "retain", "1h")
save_one(cluster, "truck")
back_up(cluster, "nightly")
restore()
if CONTROL:
    admin(cluster, "take-over")
admin(cluster, "retain", "forever")
restore()
Load(cluster)
has_it = lambda: any(row.startswith("truck,") for row in export(cluster, "--vehicle", "truck"))
need(has_it(), "the backup lacks the fix")
wait_s(cluster, 4500)
is_kept, period_s = has_it(), cluster.status()["fixes_retention_s"]
verdict(not is_kept or period_s != 0, "the fix is kept: %s; the period is %d s" % (is_kept, period_s))
