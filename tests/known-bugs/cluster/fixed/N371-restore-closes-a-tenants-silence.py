#!/usr/bin/env python3
"""After a restore, a watched truck is silent on the board, and a tenant's receiver has no open alert of it.

Promise (webhooks.md): of voided alerts, "Those that the restore finds too are sent anew"; `Delivered`.
Steps: a watched truck is silent at the backup. It comes back, which ends that alert, and then goes silent for good, which
raises another. Restore, and take over. `alerts.voided` closes the second, and the first is not sent again.

--control: the backup is taken before the first silence.
"""

from restore_kit import *

cluster = Cluster(27600, 20, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
receiver = Receiver(cluster.port + 60)
call(cluster, "PUT", "/v1/tenant-webhooks/acme", {"url": receiver.url("pager")})
call(cluster, "POST", "/v1/tags", [{"vehicle": "acme::truck", "watched": True}])
start, heard = cluster.now(), ["other", "acme::truck"]
Load(cluster, lambda at: ["%s,%d,%d,%.6f" % (it, at, 50 + n, 8 + (at - start) / 5e6) for n, it in enumerate(heard)])


def open_alerts():
    """What a receiver holds that follows the manual."""
    alerts = {}
    for key, it in dict(receiver.got["pager"]).items():
        timeline, data = key.split("_")[0], it["data"]
        if it["type"] == "alerts.voided":
            alerts = {id: at for id, at in alerts.items() if at[0] == timeline or at[1] < data["slice"]}
        elif it["type"].endswith(".ended"):
            alerts.pop(data["id"], None)
        elif it["type"].endswith(".started"):
            alerts.setdefault(data["id"], (timeline, data.get("released", data).get("slice", data["slice"])))
    return alerts


def go_silent():
    wait_s(cluster, 120)
    heard.remove("acme::truck")
    need(until(40, open_alerts), "no silence is told")
    wait_s(cluster, 30)


if CONTROL:
    wait_s(cluster, 150)
    back_up(cluster, "nightly")
go_silent()
if not CONTROL:
    back_up(cluster, "nightly")
heard.append("acme::truck")
need(until(40, lambda: not open_alerts()), "the silence does not end")
go_silent()
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
cluster.boot(0, 1, 2)
admin(cluster, "take-over")
need(until(20, lambda: any(it["type"] == "alerts.voided" for it in receiver.messages("pager"))), "nothing is voided")
is_told = until(30, open_alerts)
silences = [it["type"] for it in feed(cluster, "&triage=true") if it["type"].startswith("silence.")]
need(silences[-1:] == ["silence.started"], "the restore has no open silence: %s" % silences)
verdict(
    not is_told, "the truck is silent; the webhook has %s" % [(it["type"], it["data"]["id"]) for it in receiver.messages("pager")]
)
