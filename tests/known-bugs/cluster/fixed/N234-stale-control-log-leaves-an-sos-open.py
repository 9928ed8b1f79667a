#!/usr/bin/env python3
"""An SOS that came while the control log's last copy was down never ends at a webhook.

Promise (webhooks.md): "An endpoint that was told of an incident is also told of its end."
Steps: one of three nodes stops. A watched truck sends an SOS, which the webhook gets. The other two lose their disks,
and the survivor is trusted. Within 12 minutes it must end, by `guard.ended` or by an `alerts.voided` that covers it.

--control: the survivor stops after the SOS.
"""

from restore_kit import *

cluster = Cluster(27600, 30, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
receiver = Receiver(cluster.port + 60)
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
call(cluster, "POST", "/v1/tags", [{"vehicle": "truck", "watched": True}])
wait_s(cluster, 60)
if not CONTROL:
    cluster.stop(2)
wait_s(cluster, 60)
call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\ntruck,%d,50,8,sos\n" % cluster.now(), "text/csv")
told = lambda: [it["type"] for it in receiver.messages("pager") if it["data"].get("reason") == "alarm"]
need(until(10, told), "the SOS is not told")
wait_s(cluster, 60)
cluster.kill(0, 1, 2)
for i in (0, 1):
    shutil.rmtree(cluster.folder(i))
cluster.start(0, 1, 2)
time.sleep(5)
need(cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[2])[0] == 0, "trust-disk is refused")
need(*cluster.whole(60))
key, start = next((key, it["data"]) for key, it in receiver.got["pager"] if it["data"].get("reason") == "alarm")
voids = lambda: [(id, it["data"]) for id, it in list(receiver.got["pager"]) if it["type"] == "alerts.voided"]
is_voided = lambda: any(it["slice"] <= start["slice"] and id.split("_")[0] != key.split("_")[0] for id, it in voids())
has_ended = until(720 / 30, lambda: is_voided() or told()[-1] == "guard.ended")
verdict(not has_ended or is_voided() == CONTROL, "the webhook has %s, and %d alerts.voided" % (told(), len(voids())))
