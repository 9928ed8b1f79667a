#!/usr/bin/env python3
"""After `trust-disk` with a dead store, an SOS without GPS is published at the place of an erased fix.

Promise (runbook.md): until the store answers, "reads of earlier fixes" get 503, so that no erased one comes back.
Steps: node 0 stops. Erase a truck. The other two lose their disks, the store is down, and node 0 is trusted. The truck is watched, and sends an SOS without GPS.

--control: the store stays up.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
cluster = Cluster(28000, 10, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/h"]).boot(0, 1, 2)
receiver = Receiver(cluster.port + 60)
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
send = lambda row: call(
    cluster, "POST", "/v1/positions", "vehicle,lat,lon,alarm,time\n%s,%d\n" % (row, cluster.now()), "text/csv"
)
send("private,51.234567,7.654321,")
time.sleep(3)
cluster.kill(0)
time.sleep(3)
admin(cluster, "erase", "private")
time.sleep(4)
cluster.kill(1, 2)
for i in (1, 2):
    shutil.rmtree(cluster.folder(i))
store.mode = "up" if CONTROL else "down"
cluster.start(0, 1, 2)
time.sleep(6)
admin(cluster, "trust-disk", "--all", "--accept-loss")
time.sleep(12)
call(cluster, "POST", "/v1/tags", [{"vehicle": "private", "watched": True}])
time.sleep(8)
send("private,0,0,sos")
alarms = lambda: [it for it in feed(cluster, "&triage=true") if it.get("reason") == "alarm"]
need(until(40, alarms), "no alarm is raised")
store.mode = "up"
time.sleep(10)
verdict(
    "51.234567" in str(alarms()), "with the store back, the feed has %s" % [(it.get("lat"), it["explanation"]) for it in alarms()]
)
