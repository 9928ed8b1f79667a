#!/usr/bin/env python3
"""A parked truck that gets its plan and leaves its yard while the store is down never raises `exit`.

Promise (docs/guard.md): `exit` is raised when it leaves its secure zones. "A slow or dead store delays no new alert."
Steps: `history_local` is 10 minutes. A truck parks in its yard, and switches its tracker off.
Twenty minutes later the store answers 503, and it gets a plan.
Five minutes later it is heard again, outside. The store comes back.
With --control the store stays up.
"""

from restore_kit import *

cluster = Cluster(3800, 30, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/c", "--history-local", "10min"])
store = Store(cluster.port + 41)
os.environ.update(store.env)
cluster.boot(0, 1, 2)
truck = lambda at: ["truck,%d,45,8" % at]
load = Load(cluster, lambda at: convoy_rows(at, 3) + truck(at))
yard = [[7.998, 44.998], [8.002, 44.998], [8.002, 45.002], [7.998, 45.002], [7.998, 44.998]]
call(cluster, "PUT", "/v1/zones/yard", {"type": "Polygon", "coordinates": [yard]})
call(cluster, "POST", "/v1/tags", [{"vehicle": "truck", "cargo": "gold"}])
need(until(150, lambda: cluster.status()["replicas"][1]["history"]["remote_bytes"], 1), "no fixes are uploaded")
truck = lambda at: []
wait_s(cluster, 1200)
store.mode = "up" if CONTROL else "down"
call(cluster, "PUT", "/v1/plans/night", {"vehicles": ["truck"], "secure_zones": ["yard"]})
wait_s(cluster, 300)
left = cluster.now()
truck = lambda at: ["truck,%d,45,%.7f" % (at, 8.01 + (at - left) * 0.015 / 78_000)]
wait_s(cluster, 300)
store.mode = "up"
exits = lambda: [it for it in feed(cluster, "&triage=true") if it["type"] == "guard.started" and it["reason"] == "exit"]
last = cluster.status()["published"]
need(until(60, lambda: cluster.get("/v1/triage")["last_slice"] >= last), "triage does not catch up")
found = until(10, exits, 1)
# A late row can hide an `exit`, but cannot make one.
need(found or set(load.counts) <= {"saved", "retry"}, f"not every fix was saved: {dict(load.counts)}")
verdict(not found, f"{len(found)} `exit` alerts, with the store up again and triage up to date")
