#!/usr/bin/env python3
"""After a restore and `take-over`, an alert that began after the backup never ends at a webhook, and no gap is counted.

Promise (webhooks.md): "An endpoint that was told of an incident is also told of its end."
Steps: back up. A watched truck sends an SOS, which the webhook gets. Restore, take over, and wait 12 minutes.

--control: the SOS comes before the backup.
"""

from restore_kit import *

cluster = Cluster(27600, 30, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
receiver = Receiver(cluster.port + 60)
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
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
wait_s(cluster, 720)
print(call(cluster, "GET", "/v1/webhooks"))
verdict(told()[-1] != "guard.ended", "the webhook has %s" % told())
