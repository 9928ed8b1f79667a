#!/usr/bin/env python3
"""After `start-empty` of an event partition, /v1/groups keeps the lost groups on some nodes, and lists their vehicles twice.

Promise: "After an event partition has started empty, readers should fetch /v1/groups again" (docs/runbook.md); `Once`.
Steps: 12 convoys start, and /v1/groups is polled on each node. One team's disks are lost, and its logs start empty. 20 slices pass.
With --control the team restarts with its disks.
Expected: every node lists the same 12 groups. Got: more on the nodes that stayed up.
"""

from suspects_kit import *

cluster = Partitioned(27300)
cluster.drive()
lists = lambda: {i: [it["id"] for it in call(cluster, "GET", "/v1/groups", node=i)["groups"]] for i in cluster.live()}
need(all(len(it) == 12 for it in lists().values()), "there are not 12 groups")
for i in cluster.live():
    background(until, 170, lambda i=i: not cluster.request(i, "GET", "/v1/groups", timeout=2), 0.3)
cluster.lose_team()
for _ in range(8):
    need(pass_slices(cluster, 5), "no slice is published")
    counts = {i: len(it) for i, it in lists().items()}
    log("groups by node:", counts)
verdict(set(counts.values()) != {12}, f"12 convoys drive, and the nodes list {list(counts.values())}")
