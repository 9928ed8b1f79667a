#!/usr/bin/env python3
"""After the restore of a backup of 0.6.0, an alert that began after that backup never ends at a webhook.

Promise (webhooks.md): "An endpoint that was told of an incident is also told of its end."
Steps: back up on 0.6.0 ($CONVOY_060). A watched truck sends an SOS, which the webhook gets. Restore on this release,
take over, and wait 12 minutes for `guard.ended` or `alerts.voided`.

--control: the backup is of this release.
"""

from restore_kit import *

need(os.environ.get("CONVOY_060"), "set $CONVOY_060")
cluster = Cluster(27600, 30, ["--no-routes", "--shards", "1"])
cluster.binary = CONVOY if CONTROL else os.environ["CONVOY_060"]
cluster.boot(0, 1, 2)
receiver = Receiver(cluster.port + 60)
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
call(cluster, "POST", "/v1/tags", [{"vehicle": "truck", "watched": True}])
wait_s(cluster, 80)
back_up(cluster, "nightly")
wait_s(cluster, 80)
call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\ntruck,%d,50,8,sos\n" % cluster.now(), "text/csv")
told = lambda: [it["type"] for it in receiver.messages("pager") if it["data"].get("reason") == "alarm"]
need(until(20, told), "the SOS is not told")
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
cluster.binary = CONVOY
cluster.boot(0, 1, 2)
admin(cluster, "take-over")
is_voided = lambda: any(it["type"] == "alerts.voided" for it in receiver.messages("pager"))
has_ended = until(720 / 30, lambda: is_voided() or told()[-1] == "guard.ended")
verdict(not has_ended, "the webhook has %s; voided: %s" % (told(), is_voided()))
