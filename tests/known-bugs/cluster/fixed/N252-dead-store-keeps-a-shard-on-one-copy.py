#!/usr/bin/env python3
"""A shard that is restored from one folder takes no second copy while the store is down, and saves positions on one disk.

Promise: S1, a saved position is on two machines; "The log runs on one copy until the new nodes have caught up" (runbook.md).
Steps: restore with two empty folders while the store is down, and give `trust-disk`. Save a position 20 s later. Lose the first disk.
Expected: the position is in the export. Got: its shard has no copy left.

--control: the store stays up.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
cluster = Cluster(28000, 5, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/h"]).boot(0, 1, 2)
save_one(cluster)
back_up(cluster, "nightly")
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0])
for i in (1, 2):
    shutil.rmtree(cluster.folder(i))
store.mode = "up" if CONTROL else "down"
cluster.start(0, 1, 2)
time.sleep(6)
admin(cluster, "trust-disk", "--all", "--accept-loss")
time.sleep(20)
save_one(cluster, "truck")
log("current copies:", {it["name"]: len(it["current"]) for it in cluster.status()["replicas"]})
cluster.kill(0)
shutil.rmtree(cluster.folder(0))
store.mode = "up"
cluster.start(0)
log(cluster.whole(15))
text = cluster.cli("export", timeout=15)[1]
verdict("truck," not in text, "the export says: " + text[-300:])
