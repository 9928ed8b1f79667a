#!/usr/bin/env python3
"""While the store is down, watching one truck whose tracker is off stops triage, and so every SOS and every webhook.

Promise (docs/history.md): "A slow or dead store delays no position and no new alert."
Steps: `history_local` is 10 minutes. Some fixes move to the store, which then answers 503. A dispatcher watches a parked truck.
Another watched truck then sends an SOS. With --control the store is down too, but the parked truck is not watched.
"""

from restore_kit import *

cluster = Cluster(3800, 30, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/c", "--history-local", "10min"])
store, receiver = Store(cluster.port + 41), Receiver(cluster.port + 60)
os.environ.update(store.env)
cluster.boot(0, 1, 2)
began = cluster.now()
east = lambda at: 8 + (at - began) * 0.015 / 78_000
Load(cluster, lambda at: convoy_rows(at, 3) + ["gold,%d,45,%.7f" % (at, east(at))])
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
call(cluster, "POST", "/v1/tags", [{"vehicle": "gold", "watched": True}])
save_one(cluster, "parked")
need(until(150, lambda: cluster.status()["replicas"][1]["history"]["remote_bytes"], 1), "no fixes are uploaded")
store.mode = "down"
if not CONTROL:
    call(cluster, "POST", "/v1/tags", [{"vehicle": "parked", "watched": True}])
time.sleep(3)
before, now = len(receiver.messages("pager")), cluster.now()
call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\ngold,%d,45,%.7f,sos\n" % (now, east(now)), "text/csv")
has_sos = lambda: any(it["data"].get("reason") == "alarm" for it in receiver.messages("pager"))
is_told = until(40, has_sos)
status, count = cluster.status(), len(receiver.messages("pager")) - before
behind = status["published"] - cluster.get("/v1/triage")["last_slice"]
log("problems:", [it[:150] for it in status["problems"]])
store.mode = "up"
need(until(60, has_sos), "the SOS does not come with the store up either")
verdict(
    not is_told, f"the SOS came while the store was down: {is_told}; {count} messages meanwhile; triage {behind} slices behind"
)
