#!/usr/bin/env python3
"""A drill that lacks its store still deletes by the backup's period, if the coordinator holds no shard with objects.

Promise (backup.md): while "a drill lacks the store that its backup refers to, no time counts towards retention, also by
`trust-clock`".
Steps: on six nodes, keep fixes for 1 h and alerts for 10 min, so that only fixes reach the store. Back up. `retain forever`.
Restore two hours later on new machines, without history_store. `trust-clock`. Then set the store.

--control: three nodes, so that each holds the shard.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
nodes = range(3 if CONTROL else 6)
plain = ["--no-routes", "--shards", "1"]
with_store = [*plain, "--history-store", "s3://fleet/h", "--history-local", "20min"]
cluster = Cluster(28000, 40, with_store, seeds=nodes).boot(*nodes)
admin(cluster, "retain", "1h")
admin(cluster, "retain", "10min", "--only", "alerts")
load = Load(cluster, lambda at: convoy_rows(at, 1))
need(until(150, lambda: any(key.split("/")[2] == "1" for key in list(store.data))), "nothing is in the store")
time.sleep(3)
load.finish()
save_one(cluster, "truck")
back_up(cluster, "nightly")
admin(cluster, "retain", "forever")
cluster.stop(*nodes)
cluster.restore("nightly", nodes)
for i in nodes:
    shutil.rmtree(cluster.folder(i) + "/journal")
cluster.flags = plain
cluster.set_clocks(200)
cluster.start(*nodes)
need(until(30, lambda: cluster.cli("admin", "trust-clock")[0] == 0), "the clocks are not trusted")
time.sleep(5)
admin(cluster, "trust-clock")
control, shard = cluster.status()["replicas"][:2]
log(control["leader"], control["wanted"], shard["wanted"])
need(CONTROL or control["leader"] not in shard["wanted"], "the coordinator holds the shard")
time.sleep(15)
cluster.stop(*nodes)
cluster.flags = with_store
cluster.boot(*nodes)
need(until(20, lambda: cluster.status()["fixes_retention_s"] == 0), "the period is not taken from the store")
rows = export(cluster)
verdict(not any(row.startswith("truck,") for row in rows), "the restore has %d fixes of about %d" % (len(rows), len(load.saved)))
