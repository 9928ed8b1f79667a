#!/usr/bin/env python3
"""A token that a stale control log has lost goes on working on some nodes, is not listed, and cannot be revoked.

Promise: Y4, Y5; "Whatever else it had missed is lost" (docs/runbook.md).
Steps: six nodes. One holder of the control log stops. An admin token is made and used. The other two holders lose their disks,
and the survivor is trusted. Then `token revoke`. With --control the token is made before the survivor stops.
"""

from suspects_kit import *

cluster = Cluster(27600, speed=10, flags=["--founding-nodes", "6", "--shards", "24", "--memory", "1GiB"]).secure()
cluster.boot(*range(6))
Load(cluster)
team = holders(cluster, "control")
survivor = next(i for i in team if i != coordinator(cluster))
if not CONTROL:
    cluster.kill(survivor)
token = call(cluster, "POST", "/v1/tokens", {"name": "alice", "scopes": ["admin"]})["token"]
codes = lambda: {i: cluster.request(i, "GET", "/v1/tokens", token=token)[0] for i in cluster.live()}
need(until(10, lambda: set(codes().values()) == {200}) and pass_slices(cluster, 3), "the token does not work")
cluster.kill(*team)
for i in set(team) - {survivor}:
    shutil.rmtree(cluster.folder(i))
cluster.start(*team)
time.sleep(5)
need(cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[survivor])[0] == 0, "trust-disk is refused")
need(*cluster.whole(40))
log("listed:", "alice" in cluster.cli("token", "list")[1], "revoke:", cluster.cli("token", "revoke", "alice"))
time.sleep(15)
verdict(200 in codes().values(), f"15 s after the order to revoke it, the nodes answer {codes()}")
