#!/usr/bin/env python3
"""After `trust-disk` on a copy that has missed an erasure, the export has the erased fixes again, and nothing says so.

Promise: H5, "From its answer on, no export has those fixes"; H6, "a node that is down follows when it returns".
Steps: six nodes. One holder of the control log stops. Ten vehicles are erased. The other two holders lose their disks,
and the survivor is trusted. With --control the erasures come before it stops.
"""

from suspects_kit import *

cluster = Partitioned(27600, convoys=1, speed=20)
cluster.began = cluster.now()
victims = ["private%d" % n for n in range(10)]
Load(cluster, cluster.rows)
for it in victims:
    save_one(cluster, it)
need(pass_slices(cluster, 30), "no slice is published")
left = lambda: sorted({it[0] for it in export(cluster)[0]} & set(victims))


def erase():
    for it in victims:
        need(cluster.cli("admin", "erase", it)[0] == 0, "erase fails")
    need(pass_slices(cluster, 8) and not left(), "they are not erased")


survivor = next(i for i in cluster.spared if i != coordinator(cluster))
if CONTROL:
    erase()
cluster.kill(survivor)
if not CONTROL:
    erase()
cluster.kill(*cluster.spared)
for i in set(cluster.spared) - {survivor}:
    shutil.rmtree(cluster.folder(i))
cluster.start(*cluster.spared)
time.sleep(5)
need(cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[survivor])[0] == 0, "trust-disk is refused")
log("whole:", cluster.whole(25)[0])
time.sleep(15)
log("nodes with a journal:", [i for i in cluster.live() if any(it[2] for it in os.walk(cluster.folder(i) + "/journal"))])
log([it for it in cluster.cli("status")[1].splitlines() if "eras" in it], cluster.status()["problems"])
verdict(bool(left()), f"the export has these erased vehicles: {left()}")
