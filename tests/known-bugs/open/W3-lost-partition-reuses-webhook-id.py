#!/usr/bin/env python3
"""After `start-empty` of an event partition, a webhook that was behind skips surviving alerts, and gets others under used IDs.

Promise: `Delivered`: "each of its events at least once, always under the same ID" (docs/guarantees.md).
Steps: 24 convoys start in one slice. The endpoint takes four starts and then answers 503. One team's disks are lost, and its logs start empty.
The other nodes restart in turn, and the endpoint recovers. With --control the team restarts with its disks.
Expected: it gets every start that is still in the feed, and no ID names two events. Got: starts are skipped, with `lost_slices` 0, and an ID is reused.
"""

from suspects_kit import *

cluster = Partitioned(28200, convoys=24)
receiver = Receiver(cluster, room=4)
cluster.drive()
need(until(20, lambda: len(receiver.offered) > 4), "the webhook is not called")
cluster.lose_team()
need(pass_slices(cluster, 5), "no slice is published")
cluster.restart_in_turn(cluster.spared)
owed, goal = ids(feed(cluster), "group.started"), published(cluster)
receiver.room = math.inf
progress = lambda: call(cluster, "GET", "/v1/webhooks")["webhooks"][0]
need(until(40, lambda: int(progress()["after"].split(".")[0]) > goal), "the webhook does not catch up")
skipped, named = [it for it in owed if it not in ids(receiver.taken, "group.started")], collections.defaultdict(set)
for it in receiver.offered:
    named[it["webhook_id"]].add(it["id"])
reused = {name: events for name, events in named.items() if len(events) > 1}
verdict(bool(skipped or reused), f"skipped: {skipped}; lost_slices: {progress()['lost_slices']}; IDs of two events: {reused}")
