#!/usr/bin/env python3
"""Known (K44): after `start-empty` of an event partition, its groups get no end.

Promise: "every open group ends as `silent`" (docs/runbook.md); "An endpoint that was told of an incident is also told of its end" (docs/webhooks.md).
Steps: 12 convoys start. One team's disks are lost, and its logs start empty. All traffic stops, and 35 slices pass.
With --control the team restarts with its disks.
Expected: the webhook has an end for each start, and the board no open incident. Got: the lost partition's stay open.
"""

from suspects_kit import *

cluster = Partitioned(27400)
receiver = Receiver(cluster)
starts = cluster.drive()
for i in cluster.live():
    call(cluster, "GET", "/v1/incidents", node=i)
cluster.lose_team()
need(pass_slices(cluster, 5), "no slice is published")
cluster.load.finish()
need(pass_slices(cluster, 35), "no slice is published")
unended = set(ids(receiver.taken, "group.started")) - set(ids(receiver.taken, "group.ended"))
boards = [call(cluster, "GET", "/v1/incidents", node=i)["incidents"] for i in cluster.live()]
still_open = [sum(not it["ended"] for it in board) for board in boards]
verdict(
    bool(unended) or any(still_open), f"{len(unended)} starts have no end at the webhook; open on each node's board: {still_open}"
)
