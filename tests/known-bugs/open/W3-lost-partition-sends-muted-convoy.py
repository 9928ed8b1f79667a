#!/usr/bin/env python3
"""After `start-empty` of an event partition, ending one convoy's mute sends the start of another, which is still muted.

Promise: `Delivered`: "always under the same ID", and "What a mute held is sent when the mute ends" (docs/guarantees.md).
Steps: 12 convoys start, each with its own mute. One team's disks are lost, and its logs start empty. The other nodes restart in turn.
The mute of the first convoy whose start was lost is deleted. With --control the team restarts with its disks.
Expected: only that convoy is sent. Got: the start of a muted convoy too, under the first one's index, though it has ended.
"""

from suspects_kit import *

cluster = Partitioned(27200)
receiver = Receiver(cluster)
mute = lambda g: {"vehicles": ["c%02d-%d" % (g, m) for m in range(5)], "duration_s": 86400, "note": "ours"}
mutes = {"c%02d-0" % g: call(cluster, "POST", "/v1/mutes", mute(g))["id"] for g in range(12)}
starts = cluster.drive()
cluster.lose_team()
need(pass_slices(cluster, 5), "no slice is published")
cluster.restart_in_turn(cluster.spared)
left = ids(feed(cluster, cluster.doomed[0]), "group.started")
freed = next((it for it in starts if it["id"] not in left), starts[0])["vehicles"][0]
need(not receiver.taken, "a muted convoy was sent")
call(cluster, "DELETE", "/v1/mutes/%s" % mutes[freed])
need(pass_slices(cluster, 12), "no slice is published")
for it in receiver.taken:
    log(it["webhook_id"], it["type"], it["id"], it["vehicles"], it["lat"], it.get("released"))
wrong = [it["id"] for it in receiver.taken if freed not in it["vehicles"]]
verdict(bool(wrong) or not receiver.taken, f"{freed} was unmuted; {len(receiver.taken)} messages; of muted convoys: {wrong}")
