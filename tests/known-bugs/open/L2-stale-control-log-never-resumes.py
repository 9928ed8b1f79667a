#!/usr/bin/env python3
"""If the control log's last copy is a few slices behind, `trust-disk` succeeds, and no alert ever comes again.

Promise: with one copy left, `trust-disk` goes on and loses only "what that copy had not received" (docs/runbook.md, which admits this case).
Steps: six nodes. One holder of the control log stops, and 3 slices later the other two lose their disks. All start, and the survivor is trusted.
With --control the survivor runs until the loss.
Expected: slices are published again. Got: none, with "shard-0 has no copy that is ready", while positions are still saved. A backup is refused.
"""

from suspects_kit import *

cluster = Partitioned(27600)
cluster.drive()
leader = coordinator(cluster)
survivor = leader if CONTROL else next(i for i in cluster.spared if i != leader)
if not CONTROL:
    cluster.kill(survivor)
    need(pass_slices(cluster, 3), "no slice is published")
cluster.kill(*cluster.spared)
for i in set(cluster.spared) - {survivor}:
    shutil.rmtree(cluster.folder(i))
cluster.start(*cluster.spared)
time.sleep(5)
need(cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[survivor])[0] == 0, "trust-disk is refused")
need(until(30, cluster.status), "the control log gets no leader")
resumes = pass_slices(cluster, 10, 50)
log(cluster.status()["problems"], "backup:", cluster.cli("admin", "backup", "after", timeout=40))
verdict(not resumes, "slices are published again" if resumes else "no slice is published in 50 s")
