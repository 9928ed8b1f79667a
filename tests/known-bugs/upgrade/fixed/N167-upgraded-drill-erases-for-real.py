#!/usr/bin/env python3
"""A drill on which the upgrade is rehearsed counts as having taken over, so a trial erasure in it hits a later real restore.

Promise (backup.md): "A restore is a drill until you give take-over"; "A drill's erasures are not repeated, and status warns of them."
Steps: back up on 0.6.0 ($CONVOY_060), restore that as a drill, and upgrade the drill. Erase a vehicle in it. No `take-over` is given.
Then restore the backup for real.
Expected: the vehicle's fixes are there. Got: they are erased, with no warning.

--control starts the drill on the new release at once.
"""

from restore_kit import *

need(os.environ.get("CONVOY_060"), "set $CONVOY_060")
cluster = Cluster(5800, 10, ["--no-routes", "--shards", "1"])
cluster.binary = os.environ["CONVOY_060"]
cluster.boot(0, 1, 2)
for name in ("truck", "other"):
    save_one(cluster, name)
back_up(cluster, "nightly")
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
if not CONTROL:
    cluster.boot(0, 1, 2)
    need(len(export(cluster)) == 2, "the drill lacks a fix")
    time.sleep(2)
    cluster.stop(0, 1, 2)
cluster.binary = CONVOY
cluster.boot(0, 1, 2)
time.sleep(5)
admin(cluster, "erase", "truck")
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
cluster.boot(0, 1, 2)
vehicles = {row.split(",")[0] for row in export(cluster)}
time.sleep(2)
verdict("truck" not in vehicles, "the real restore has %s; problems: %s" % (vehicles, cluster.status()["problems"][:1]))
