#!/usr/bin/env python3
"""After `trust-disk` while the store is down, an erased vehicle is exported and a revoked token works, until the store is back.

Promise (runbook.md): what a last copy has missed is "repeated from the journals of the other nodes and the object store"; H5.
Steps: node 0 stops. Erase and revoke. The other two lose their disks, the store is down, and node 0 is trusted.
An SOS must still reach its webhook, and the waits must end with the store's outage.

--control: the store stays up.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
cluster = Cluster(28000, 5, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/h"]).secure().boot(0, 1, 2)
token = call(cluster, "POST", "/v1/tokens", {"name": "leaked", "scopes": ["read"]})["token"]
receiver = Receiver(cluster.port + 60)
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
call(cluster, "POST", "/v1/tags", [{"vehicle": "truck", "watched": True}])
save_one(cluster, "private")
time.sleep(3)
cluster.kill(0)
time.sleep(3)
call(cluster, "DELETE", "/v1/tokens/leaked")
admin(cluster, "erase", "private")
time.sleep(4)
cluster.kill(1, 2)
for i in (1, 2):
    shutil.rmtree(cluster.folder(i))
store.mode = "up" if CONTROL else "down"
cluster.start(0, 1, 2)
time.sleep(6)
admin(cluster, "trust-disk", "--all", "--accept-loss")
log("whole:", cluster.whole(15)[0])
time.sleep(15)
log("problems:", [it[:70] for it in cluster.status()["problems"]])
is_back, code = "private," in cluster.cli("export", timeout=10)[1], cluster.request(0, "GET", "/v1/zones", token=token)[0]
call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\ntruck,%d,50,8,sos\n" % cluster.now(), "text/csv")
is_told = until(30, lambda: any(it["data"].get("reason") == "alarm" for it in receiver.messages("pager")))
store.mode = "up"
is_refused = until(60, lambda: cluster.request(0, "GET", "/v1/zones", token=token)[0] == 401)
is_read = until(60, lambda: "truck," in (text := cluster.cli("export", timeout=10)[1]) and "private," not in text)
verdict(
    is_back or code == 200 or not (is_told and is_refused and is_read),
    "the erased vehicle is exported: %s; the revoked token gets %d; the SOS is told: %s; with the store, 401: %s, and an export: %s"
    % (is_back, code, is_told, is_refused, is_read),
)
