#!/usr/bin/env python3
"""On three nodes, `verify` fails after `trust-disk` on a copy that has missed nothing.

Promise: the cluster gives the events of the reference, so the convoy keeps its ID (W4).
Steps: a convoy drives. All nodes are killed, two lose their disks, and the third is trusted.

--control: all keep their disks.
"""

from suspects_kit import *

cluster = Cluster(28000, 10, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
began = cluster.now()
load = Load(cluster, lambda at: [row("c%d" % m, at, (at - began) * 0.015 + 10 * m, 0) for m in range(5)])
need(until(50, lambda: feed(cluster, query="")), "the convoy does not start")
time.sleep(2)
cluster.kill(0, 1, 2)
for i in () if CONTROL else (1, 2):
    shutil.rmtree(cluster.folder(i))
cluster.start(0, 1, 2)
time.sleep(3)
need(CONTROL or until(20, lambda: cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[0])[0] == 0), "it is refused")
need(*cluster.whole(30))
need(pass_slices(cluster, 20), "no slice is published")
saved = set(load.saved.copy())
need(saved <= {key(",".join(it)) for it in export(cluster)[0]}, "positions were lost")
log(ids(feed(cluster), "group.started"))
code, text = cluster.cli("verify", timeout=20)
verdict(code != 0 or "groups restarted" in text, text)
