#!/usr/bin/env python3
"""After `start-empty` of an event partition, a webhook that held a muted start stops for good.

Promise: `Delivered` (docs/guarantees.md). The runbook gives up only the lost partition's events.
Steps: 12 convoys start, and the last four are muted. One team's disks are lost, and its logs start empty. The other nodes restart in turn.
The mute is deleted, and a 13th convoy sets off. With --control the team restarts with its disks.
Expected: the webhook gets the 13th convoy. Got: nothing more, with no `problem` on the endpoint.
"""

from suspects_kit import *

cluster = Partitioned(27100)
receiver = Receiver(cluster)
muted = ["c%02d-%d" % (g, m) for g in range(8, 12) for m in range(5)]
mute = call(cluster, "POST", "/v1/mutes", {"vehicles": muted, "duration_s": 86400, "note": "ours"})
cluster.drive()
need(until(20, lambda: len(receiver.taken) == 8), f"the webhook has {len(receiver.taken)} starts, not 8")
cluster.lose_team()
need(pass_slices(cluster, 5), "no slice is published")
cluster.restart_in_turn(cluster.spared)
call(cluster, "DELETE", "/v1/mutes/%s" % mute["id"])
cluster.convoys = 13
is_new = lambda events: any("c12-0" in it for it in ids(events or [], "group.started"))
need(until(60, lambda: is_new(feed(cluster, cluster.doomed[0]))), "the 13th convoy is not in the feed")
is_told = until(30, lambda: is_new(receiver.taken))
log(call(cluster, "GET", "/v1/webhooks"), cluster.status()["problems"], panics(cluster))
verdict(not is_told, "the webhook %s the convoy that set off after the recovery" % ("gets" if is_told else "never gets"))
