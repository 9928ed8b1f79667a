#!/usr/bin/env python3
"""After a restore and `take-over`, an alert that began after the backup never ends at a webhook.

Promise (webhooks.md): "An endpoint that was told of an incident is also told of its end."
Steps: back up. A watched truck sends an SOS, which the webhook gets. Restore, take over, and wait up to 12 minutes.
It must end by `guard.ended`, or by an `alerts.voided` that covers it. A tenant gets that message too.

--control: the SOS comes before the backup, and must not be voided.
"""

from restore_kit import *

cluster = Cluster(27600, 30, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
receiver = Receiver(cluster.port + 60)
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
call(cluster, "PUT", "/v1/tenant-webhooks/acme", {"url": receiver.url("acme")})
call(cluster, "POST", "/v1/tags", [{"vehicle": "truck", "watched": True}])
start = cluster.now()
Load(cluster, lambda at: ["truck,%d,50,%.6f" % (at, 8 + (at - start) / 5e6)])
sos = lambda: call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\ntruck,%d,,,sos\n" % cluster.now(), "text/csv")
backup = lambda: back_up(cluster, "nightly")
for step in (sos, backup) if CONTROL else (backup, sos):
    wait_s(cluster, 80)
    step()
told = lambda: [it["type"] for it in receiver.messages("pager") if it["data"].get("reason") == "alarm"]
need(until(10, told), "the SOS is not told")
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
cluster.boot(0, 1, 2)
admin(cluster, "take-over")
began = next(it["data"]["slice"] for it in receiver.messages("pager") if it["data"].get("reason") == "alarm")
voids = lambda name: [it["data"]["slice"] for it in receiver.messages(name) if it["type"] == "alerts.voided"]
is_voided = lambda: any(it <= began for it in voids("pager"))
has_ended = until(720 / 30, lambda: voids("acme") and (is_voided() or told()[-1] == "guard.ended"))
is_right = has_ended and is_voided() != CONTROL and set(voids("acme")) == set(voids("pager"))
verdict(
    not is_right,
    "the webhook has %s of slice %d; voided from %s, and at the tenant from %s" % (told(), began, voids("pager"), voids("acme")),
)
