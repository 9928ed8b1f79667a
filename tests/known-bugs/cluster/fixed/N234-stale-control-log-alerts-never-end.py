#!/usr/bin/env python3
"""Convoys that began while the control log's last copy was behind never end at webhooks, nor at tenants' webhooks.

Promise: W6; each ends by a `group.ended`, or else by `groups.restarted` (docs/webhooks.md).
Steps: six nodes. One holder of the control log stops. 12 convoys start, and both endpoints are told. The other two holders
lose their disks, and the survivor is trusted. The traffic stops. With --control the survivor stops after the starts.
"""

from suspects_kit import *

cluster = Partitioned(27600, speed=15)
rows = cluster.rows
cluster.rows = lambda at: ["acme::" + it for it in rows(at)]
receivers = {"webhooks": Receiver(cluster), "tenant-webhooks": Receiver(cluster, path="tenant-webhooks/acme", offset=61)}
need(pass_slices(cluster, 3), "no slice is published")
survivor = next(i for i in cluster.spared if i != coordinator(cluster))
if not CONTROL:
    cluster.kill(survivor)
cluster.drive()
cluster.kill(survivor)
need(pass_slices(cluster, 3), "no slice is published")
cluster.kill(*cluster.spared)
for i in set(cluster.spared) - {survivor}:
    shutil.rmtree(cluster.folder(i))
cluster.start(*cluster.spared)
time.sleep(5)
need(cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[survivor])[0] == 0, "trust-disk is refused")
need(*cluster.whole(40))
cluster.load.finish()
need(pass_slices(cluster, 30) and not call(cluster, "GET", "/v1/groups")["groups"], "the groups do not end")


def left_open(messages):
    groups = set()
    for it in messages:
        if it["type"] == "group.started":
            groups.add(it["id"])
        elif it["type"] == "group.ended":
            groups.discard(it["id"])
        elif it["type"] == "groups.restarted":
            groups = {group for group in groups if int(group.split("-")[0]) >= it["slice"]}
    return len(groups)


unended = {k: left_open(it.taken) for k, it in receivers.items()}
lost = {k: call(cluster, "GET", "/v1/" + k)["webhooks"][0]["lost_slices"] for k in receivers}
is_uncounted = not (CONTROL or all(lost.values()))
verdict(any(unended.values()) or is_uncounted, f"starts without an end: {unended}; lost_slices: {lost}")
