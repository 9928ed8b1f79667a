#!/usr/bin/env python3
"""After `trust-disk` on the last copy of the control log, the boards of the nodes that kept running stand still.

Promise: C3, "one state on every node"; B7.
Steps: six nodes, each with a console. 12 convoys start. Two holders of the control log lose their disks,
and the survivor is trusted. Then 6 more convoys start. With --control the three restart with their disks.
"""

from suspects_kit import *

cluster = Partitioned(27600, speed=15)
board = lambda i: sorted((it["id"], bool(it["ended"])) for it in call(cluster, "GET", "/v1/incidents", node=i)["incidents"])
boards = lambda: [board(i) for i in range(6)]
boards()
cluster.drive()
boards()
survivor = coordinator(cluster)
time.sleep((12_000 - cluster.now()) % 10_000 / 15_000)
cluster.kill(*cluster.spared)
for i in set(cluster.spared) - {survivor}:
    if not CONTROL:
        shutil.rmtree(cluster.folder(i))
cluster.start(*cluster.spared)
time.sleep(4)
need(CONTROL or cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[survivor])[0] == 0, "trust-disk is refused")
need(*cluster.whole(40))
cluster.convoys += 6
for _ in range(4):
    need(pass_slices(cluster, 8), "no slice is published")
    log([(len(it), sum(not ended for _, ended in it)) for it in boards()])
agree = until(10, lambda: len(set(map(tuple, boards()))) == 1)
verdict(not agree, f"the boards agree: {agree}")
