#!/usr/bin/env python3
"""If the control log's last copy is three seconds behind, and has every published slice, no alert ever comes after `trust-disk`.

Promise: with one copy left, `trust-disk` goes on and loses "the last moments" (docs/runbook.md). Only a copy "that is slices behind" needs a restore.
Steps: six nodes. One holder of the control log dies just after a slice is published. Three seconds later, before the next close, the other two
lose their disks. All start, and the survivor is trusted. If that does not help, every node is restarted. With --control the survivor dies with the others.
Expected: slices are published again. Got: none, with "shard-0 has no copy that is ready".
"""

from suspects_kit import *

cluster = Partitioned(28300, speed=1)
cluster.began = cluster.now()
Load(cluster, cluster.rows)
need(pass_slices(cluster, 1), "no slice is published")
leader = coordinator(cluster)
survivor = next(i for i in cluster.spared if i != leader)
need(pass_slices(cluster, 1), "no slice is published")
time.sleep(0.3)
before = published(cluster)
if not CONTROL:
    cluster.kill(survivor)
time.sleep(3)
need(published(cluster) == before, "a slice was published meanwhile")
cluster.kill(*cluster.spared)
for i in set(cluster.spared) - {survivor}:
    shutil.rmtree(cluster.folder(i))
cluster.start(*cluster.spared)
time.sleep(5)
need(cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[survivor])[0] == 0, "trust-disk is refused")
need(until(30, cluster.status), "the control log gets no leader")
log("the survivor lacks", max(0, before - published(cluster)), "published slices")
resumes = pass_slices(cluster, 2, 45)
if not resumes:
    cluster.stop(*range(6))
    cluster.start(*range(6))
    resumes = pass_slices(cluster, 2, 40)
log(cluster.status()["problems"])
verdict(not resumes, "slices are published again" if resumes else "no slice is published, even after a restart of all nodes")
