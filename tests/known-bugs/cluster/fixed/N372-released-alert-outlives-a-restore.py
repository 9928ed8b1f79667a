#!/usr/bin/env python3
"""An alert that a webhook got after the backup, when its mute was lifted, never ends after a restore.

Promise (webhooks.md): "An endpoint that was told of an incident is also told of its end"; N318.
Steps: a muted convoy starts. Back up. Lift the mute, so the webhook gets the start. Restore, take over, and let the convoy end.
It must end by `group.ended`, or by an `alerts.voided` that covers it.

--control: the mute is lifted before the backup.
"""

from restore_kit import *

cluster = Cluster(27600, 20, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
receiver = Receiver(cluster.port + 60)
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
trucks, start = ["truck-%d" % n for n in range(6)], cluster.now()
mute = call(cluster, "POST", "/v1/mutes", {"vehicles": trucks, "duration_s": 86400, "note": "our escort"})
load = Load(cluster, lambda at: ["%s,%d,50,%.6f" % (it, at, 8 + (at - start) / 5e6 + n / 4e3) for n, it in enumerate(trucks)])
in_feed = lambda kind: [it for it in feed(cluster) if it["type"] == kind]
need(until(40, lambda: in_feed("group.started")), "no convoy starts")
told = lambda kind: [it["data"] for it in receiver.messages("pager") if it["type"] == kind]


def lift():
    call(cluster, "DELETE", "/v1/mutes/%s" % mute["id"])
    need(until(20, lambda: told("group.started")), "the start is not released")


backup = lambda: back_up(cluster, "nightly")
for step in (lift, backup) if CONTROL else (backup, lift):
    wait_s(cluster, 40)
    step()
load.finish()
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
cluster.boot(0, 1, 2)
admin(cluster, "take-over")
need(until(40, lambda: in_feed("group.ended") and told("alerts.voided")), "the convoy does not end")
first, voided = told("group.started")[0], told("alerts.voided")[0]["slice"]
is_voided = voided <= first["released"].get("slice", first["slice"])
has_ended = until(15, lambda: told("group.ended")) if CONTROL else is_voided
verdict(
    not has_ended or is_voided == CONTROL,
    "the webhook has %s" % [(it["type"], it["data"]["slice"]) for it in receiver.messages("pager")],
)
