#!/usr/bin/env python3
"""After `trust-disk` with a dead store, one new watch stops triage, every SOS and every webhook, if shards have moved in the last hour.

Promise (runbook.md): "While the store does not answer, alerts and new positions go on".
Steps: split the shard. Two of three disks are lost, the store is down, and the third is trusted. Watch some more trucks. One presses SOS.

--control: no split.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
cluster = Cluster(28000, 10, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/h"]).boot(0, 1, 2)
receiver = Receiver(cluster.port + 60)
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
watch = lambda *trucks: call(cluster, "POST", "/v1/tags", [{"vehicle": it, "watched": True} for it in trucks])
told = lambda: {it["data"]["vehicles"][0] for it in receiver.messages("pager") if it["data"].get("reason") == "alarm"}


def sos(truck):
    call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\n%s,%d,50,8,sos\n" % (truck, cluster.now()), "text/csv")
    return until(30, lambda: truck in told())


watch("first", "second")
Load(cluster)
time.sleep(5)
if not CONTROL:
    admin(cluster, "shards", "2")
time.sleep(25)
need(*cluster.whole(30))
cluster.kill(1, 2)
for i in (1, 2):
    shutil.rmtree(cluster.folder(i))
store.mode = "down"
cluster.start(1, 2)
time.sleep(6)
admin(cluster, "trust-disk", "--all", "--accept-loss")
time.sleep(8)
log("an SOS is told before the new watch:", bool(sos("first")))
watch(*("parked-%d" % it for it in range(8)))
time.sleep(10)
is_told = sos("second")
log([it[:260] for it in cluster.status()["problems"] if "triage" in it or "webhook" in it])
verdict(not is_told, "after the new watch, an SOS is told: %s" % bool(is_told))
