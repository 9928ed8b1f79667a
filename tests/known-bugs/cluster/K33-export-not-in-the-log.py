#!/usr/bin/env python3
"""The log has no entry for a replay in the console, nor for an export that is made while there is no coordinator.

Of seven nodes, a majority of the control log's is killed, and the one shard keeps its own majority.
With --control the tracks are exported in place of the replay, and no node is killed.
"""

import urllib.parse
from cluster_kit import *

flags = ["--shards", "1", "--founding-nodes", "7", "--duration-ms", "30000", "--no-routes"]
cluster = Cluster(3800, speed=5, flags=flags).boot(*range(7))
load = Load(cluster)
incidents = until(60, lambda: (cluster.get("/v1/incidents") or {}).get("incidents"))
need(incidents, "no alert")
load.finish()
logged = lambda: until(30, lambda: cluster.get("/v1/log"))["last"]
unlogged = []

before, name = logged(), urllib.parse.quote(incidents[0]["id"], safe="")
code, body = cluster.request(0, "GET", ("/v1/incidents/%s/tracks" if CONTROL else "/console/replay/%s") % name)
need(code == 200 and b"coordinates" in body, "no replay")
if not until(5, lambda: logged() > before):
    unlogged.append("a replay")

wanted = {it["name"]: [i for i in range(7) if cluster.address(i) in it["wanted"]] for it in cluster.status()["replicas"]}
control, shard = wanted["control"], wanted["shard-0"]
victims = [] if CONTROL else sorted(control, key=lambda i: i in shard)[: len(control) // 2 + 1]
need(len(set(victims) & set(shard)) < 2, "the shard would lose its majority: %s" % wanted)
before = logged()
cluster.kill(*victims)
code, body = cluster.request(cluster.live()[0], "GET", "/v1/export", timeout=30)
need(code == 200 and b"cv0-" in body, "no export: %d %s" % (code, body[:200]))
cluster.start(*victims)
need(*cluster.whole(60))
if not until(10, lambda: logged() > before):
    unlogged.append("an export without a coordinator")
verdict(bool(unlogged), "not in the log: %s" % unlogged)
