#!/usr/bin/env python3
"""While the store is down, the end of a mute stops a webhook, if the start that it held has moved to the store.

Promise (docs/history.md): "A slow or dead store delays no position and no new alert."
Steps: `history_local` is 10 minutes. A convoy starts under a mute, and drives on. Its start moves to the store, which then
answers 503. The mute is ended. A watched truck then sends an SOS. With --control the store is down too, but the mute stays.
"""

from restore_kit import *

cluster = Cluster(3800, 40, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/c", "--history-local", "10min"])
store, receiver = Store(cluster.port + 41), Receiver(cluster.port + 60)
os.environ.update(store.env)
cluster.boot(0, 1, 2)
began, members = cluster.now(), ["m%d" % k for k in range(6)]
east = lambda at, m=0: 8 + ((at - began) * 0.015 + m) / 78_000
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
call(cluster, "POST", "/v1/tags", [{"vehicle": "gold", "watched": True}])
mute = call(cluster, "POST", "/v1/mutes", {"vehicles": members, "duration_s": 86400, "note": "an escort"})
muted = lambda at: ["%s,%d,44,%.7f" % (name, at, east(at, 20 * k)) for k, name in enumerate(members)]
Load(cluster, lambda at: convoy_rows(at, 3) + muted(at) + ["gold,%d,45,%.7f" % (at, east(at))])
need(until(150, lambda: cluster.status()["replicas"][0]["history"]["remote_bytes"], 1), "no alerts are uploaded")
time.sleep(10)
store.mode = "down"
if not CONTROL:
    call(cluster, "DELETE", "/v1/mutes/" + mute["id"])
time.sleep(3)
before, now = len(receiver.messages("pager")), cluster.now()
call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\ngold,%d,45,%.7f,sos\n" % (now, east(now)), "text/csv")
has_sos = lambda: any(it["data"].get("reason") == "alarm" for it in receiver.messages("pager"))
is_told = until(30, has_sos)
count = len(receiver.messages("pager")) - before
log("problems:", [it[:150] for it in cluster.status()["problems"]])
store.mode = "up"
need(until(60, has_sos), "the SOS does not come with the store up either")
need(CONTROL or any("released" in it["data"] for it in receiver.messages("pager")), "no start was held")
verdict(not is_told, f"the SOS came while the store was down: {is_told}; {count} messages meanwhile")
