#!/usr/bin/env python3
"""A restore repeats an erasure, but the log no longer shows that there was one.

Save fixes, back up, erase the vehicle, restore the backup and take over. With --control the erasure comes before the backup.
"""

from restore_kit import *

cluster = Cluster(28000, speed=10).boot(0, 1, 2)
save_one(cluster, "truck-7")
steps = [lambda: back_up(cluster, "nightly"), lambda: admin(cluster, "erase", "truck-7")]
for step in steps[::-1] if CONTROL else steps:
    step()
entries = lambda: json.dumps(call(cluster, "GET", "/v1/log?limit=1000")).count('"erasure.')
need(until(10, entries), "the erasure is not entered")
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
cluster.start(0, 1, 2)
need(*cluster.whole(90))
admin(cluster, "take-over")
need(not export(cluster, "--vehicle", "truck-7"), "the erasure is not repeated")
found = until(10, entries, 1)
verdict(not found, f"the vehicle has no fixes after the restore, and the log has {found} entries of an erasure")
