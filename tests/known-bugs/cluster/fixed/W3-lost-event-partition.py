#!/usr/bin/env python3
"""After `start-empty` of an event partition, cursors and webhooks skipped events, IDs were reused, and alerts never ended (W3, K44).

Steps: 24 convoys of a tenant start in one slice, and the last eight have a mute each. The service's endpoint and the tenant's
take eight starts, and then answer 503. One team's disks are lost, and its logs start empty. The other nodes restart in turn.
Four mutes are deleted. Once the convoys have been found again, the endpoints recover, and the traffic stops.
Expected: a cursor within that slice is refused. Each endpoint gets every start that is left and not muted, and an end with
the members for each start. No ID names two events. With --control the team restarts with its disks.
"""

from suspects_kit import *

cluster = Partitioned(28200, convoys=24)
rows = cluster.rows
cluster.rows = lambda at: ["acme::" + it for it in rows(at)]
own, tenants = Receiver(cluster, 8), Receiver(cluster, 8, "tenant-webhooks/acme", 61)
members = lambda g: ["acme::c%02d-%d" % (g, m) for m in range(5)]
mutes = [call(cluster, "POST", "/v1/mutes", {"vehicles": members(g), "duration_s": 86400, "note": "ours"}) for g in range(16, 24)]
starts = cluster.drive()
need(until(20, lambda: len(own.offered) > 8 < len(tenants.offered)), "the webhooks are not called")
cluster.lose_team()
need(pass_slices(cluster, 5), "no slice is published")
cluster.restart_in_turn(cluster.spared)

faults, cursor = [], "%d.%d" % (starts[5]["slice"], starts[5]["index"])
for node in cluster.live():
    code, answer = cluster.request(node, "GET", "/v1/alerts?after=" + cursor)
    if (b"void" in answer) == CONTROL:
        faults.append(f"node {node} answers {code} to the old cursor")
events = feed(cluster)
owed = [it for it in ids(events, "group.started") if it[-4:] < "16-0"]
if len({(it["slice"], it["index"]) for it in starts + events}) != len(
    {(it["slice"], it["index"], it["id"]) for it in starts + events}
):
    faults.append("an index names two events")
for mute in mutes[:4]:
    call(cluster, "DELETE", "/v1/mutes/%s" % mute["id"])
need(until(60, lambda: call(cluster, "GET", "/v1/groups")["total"] >= 24), "the convoys are not found again")
need(pass_slices(cluster, 8), "no slice is published")
own.room = tenants.room = math.inf
cluster.load.finish()
need(until(60, lambda: not call(cluster, "GET", "/v1/groups")["groups"]), "the groups do not end")
goal = published(cluster)

for path, receiver in (("webhooks", own), ("tenant-webhooks", tenants)):
    if not until(40, lambda: int(call(cluster, "GET", "/v1/" + path)["webhooks"][0]["after"].split(".")[0]) > goal):
        faults.append(f"{path}: it does not catch up")
    if len({(it["webhook_id"], it["type"], it["id"]) for it in receiver.offered}) != len(
        {it["webhook_id"] for it in receiver.offered}
    ):
        faults.append(f"{path}: an ID names two events")
    if unended := set(ids(receiver.taken, "group.started")) - set(ids(receiver.taken, "group.ended")):
        faults.append(f"{path}: these have no end: {unended}")
    if not ids(receiver.taken, "groups.restarted") and not CONTROL:
        faults.append(f"{path}: it is not told of the restart")
if skipped := set(owed) - set(ids(own.taken, "group.started")):
    faults.append(f"skipped: {skipped}")
if len(set(ids(tenants.taken, "group.started"))) != len(set(ids(starts[:8] + feed(cluster), "group.started"))):
    faults.append("the tenant lacks starts")
sent = {tuple(it["vehicles"]) for it in own.taken if it["type"] != "groups.restarted"}
if wrong := sent ^ {tuple(members(g)) for g in range(20)}:
    faults.append(f"sent though muted, or not sent: {wrong}")
verdict(bool(faults), "; ".join(faults) or "every reader gets what is left, and every alert ends")
