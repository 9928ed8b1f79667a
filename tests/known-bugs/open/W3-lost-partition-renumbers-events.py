#!/usr/bin/env python3
"""After `start-empty` of one event partition, the other partition's events get new indexes, so a cursor skips them.

Promise: a cursor "holds on every node and across restarts" (docs/api.md, Alerts; `Once`). The runbook gives up only the lost partition's events.
Steps: 12 convoys start in one slice. A reader takes six starts. One team's disks are lost, and its logs start empty. The reader goes on, on each node.
With --control the team restarts with its disks.
Expected: it gets every later start that the node still has, under its old index. Got: surviving starts have moved before the cursor, and are never read.
"""

from suspects_kit import *

cluster = Partitioned(27000)
starts = cluster.drive()
read, cursor = starts[:6], "%d.%d" % (starts[5]["slice"], starts[5]["index"])
cluster.lose_team()
need(pass_slices(cluster, 5), "no slice is published")
place, is_bug = {it["id"]: (it["slice"], it["index"]) for it in starts}, False
for node in cluster.live():
    left = [it for it in feed(cluster, node) if it["type"] == "group.started" and it["id"] in place]
    moved = [it for it in left if (it["slice"], it["index"]) != place[it["id"]]]
    got = ids(read + feed(cluster, node, cursor), "group.started")
    skipped = [it["id"] for it in left if it["id"] not in got]
    log(f"node {node} has {len(left)} of {len(starts)} starts, {len(moved)} under another index; the reader skips", skipped)
    is_bug |= bool(moved or skipped)
verdict(is_bug, "surviving events have other cursors" if is_bug else "every cursor holds")
