#!/usr/bin/env python3
"""The log has no entry for an export that is made without a coordinator, if its node restarts before there is one.

Of seven nodes, a majority of the control log's is killed, and the one shard keeps its own majority.
With --control the node that made the export is not restarted.
"""

from cluster_kit import *

flags = ["--shards", "1", "--founding-nodes", "7", "--duration-ms", "30000", "--no-routes"]
cluster = Cluster(3800, speed=5, flags=flags).boot(*range(7))
load = Load(cluster)
incidents = until(60, lambda: (cluster.get("/v1/incidents") or {}).get("incidents"))
need(incidents, "no alert")
load.finish()
logged = lambda: until(30, lambda: cluster.get("/v1/log"))["last"]

wanted = {it["name"]: [i for i in range(7) if cluster.address(i) in it["wanted"]] for it in cluster.status()["replicas"]}
control, shard = wanted["control"], wanted["shard-0"]
victims = sorted(control, key=lambda i: i in shard)[: len(control) // 2 + 1]
need(len(set(victims) & set(shard)) < 2, "the shard would lose its majority: %s" % wanted)
before = logged()
cluster.kill(*victims)
exporter = cluster.live()[0]
code, body = cluster.request(exporter, "GET", "/v1/export", timeout=30)
need(code == 200 and b"cv0-" in body, "no export: %d %s" % (code, body[:200]))
if not CONTROL:
    cluster.stop(exporter)
    cluster.start(exporter)
cluster.start(*victims)
need(*cluster.whole(60))
is_logged = until(10, lambda: logged() > before)
verdict(not is_logged, "the export is in the log: %s" % is_logged)
