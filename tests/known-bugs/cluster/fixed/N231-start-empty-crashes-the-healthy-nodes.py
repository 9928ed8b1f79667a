#!/usr/bin/env python3
"""`start-empty` makes the healthy nodes panic, at every start, if a convoy's first member falls silent in that slice.

Promise: F14, the runbook's "Two or three disks lost"; B1 for the shards that lost nothing.
Steps: six nodes, 120 convoys. In each slice, the first trucks of six switch their trackers off. One team's disks are lost,
and its logs start empty. With --control no tracker is switched off.
Expected: the cluster goes on. Got: the other team panics with "a member has a segment", and does so again when started.
"""

from suspects_kit import *

cluster = Partitioned(27600, convoys=120)
rows, off_from = cluster.rows, math.inf


def is_on(row, at):
    convoy, member = row.split(",")[0][1:].split("-")
    return member != "0" or at < off_from + int(convoy) // 6 * 10_000


cluster.rows = lambda at: [it for it in rows(at) if is_on(it, at)]
cluster.drive()
if not CONTROL:
    off_from = cluster.now()
need(pass_slices(cluster, 12), "no slice is published")
time.sleep((12_000 - cluster.now()) % 10_000 / 10_000)
cluster.kill(*cluster.doomed)
for i in cluster.doomed:
    shutil.rmtree(cluster.folder(i))
names = [it["name"] for it in cluster.status()["replicas"] if cluster.address(cluster.doomed[0]) in it["wanted"]]
cluster.start(*cluster.doomed)
order = lambda: cluster.cli("admin", "start-empty", "--accept-loss", *names, nodes=cluster.spared, timeout=15)
dead = lambda: [i for i in cluster.spared if i not in cluster.live()]
need(until(40, lambda: dead() or order()[0] == 0, 1), "start-empty is refused")
if not until(10, dead):
    verdict(not pass_slices(cluster, 5, 20), "no node has died")
for _ in range(2):
    time.sleep(2)
    log("dead:", dead())
    cluster.start(*dead())
    time.sleep(4)
panics = [open(cluster.folder(i) + ".log").read().count("a member has a segment") for i in cluster.spared]
verdict(True, f"panics on the healthy nodes: {panics}; dead after two more starts: {dead()}")
