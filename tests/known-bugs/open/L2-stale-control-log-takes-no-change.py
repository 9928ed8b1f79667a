#!/usr/bin/env python3
"""If the control log's last copy has missed one change of the topology, and no slice, `trust-disk` leaves it on one disk for good.

Promise: with one copy left, `trust-disk` loses "the last moments", and "the log runs on one copy until the new nodes have caught up" (docs/runbook.md).
Steps: six nodes. Between two closes, one holder of the control log stops, `admin set` is given, and the other two holders lose their disks.
All start, and the survivor is trusted. With --control the first order is left out.
Expected: the cluster becomes whole, and takes orders. Got: the new nodes are never admitted, and every order fails.
"""

from suspects_kit import *

cluster = Partitioned(27500, speed=1)
cluster.began = cluster.now()
Load(cluster, cluster.rows)
time.sleep(5)
leader = coordinator(cluster)
survivor = next(i for i in cluster.spared if i != leader)
order = lambda radius, node: cluster.cli("admin", "set", f"radius_m={radius}", nodes=[node], timeout=20)
time.sleep((11_000 - cluster.now()) % 10_000 / 1000)
before = published(cluster)
cluster.kill(survivor)
if not CONTROL:
    need(order(70, leader)[0] == 0, "the first order fails")
time.sleep(1.5)
need(published(cluster) == before, "a slice was published meanwhile")
cluster.kill(*cluster.spared)
for i in set(cluster.spared) - {survivor}:
    shutil.rmtree(cluster.folder(i))
cluster.start(*cluster.spared)
time.sleep(5)
need(cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[survivor])[0] == 0, "trust-disk is refused")
is_whole, why = cluster.whole(75)
code, text = order(90, survivor)
log("status:", (cluster.status() or {}).get("problems", why), "order:", text.splitlines()[-1])
verdict(not is_whole or code != 0, f"whole: {is_whole}; takes an order: {code == 0}")
