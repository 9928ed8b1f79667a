#!/usr/bin/env python3
"""A restore on drained machines brings an erased vehicle back with no warning, if its shard had left them before their drain.

Promise (backup.md): on "new or since drained machines", erasures are undone "and status warns of it". With a store,
"Reads of fixes wait while the store does not answer".
Steps: back up three nodes. Add three, which take over a shard. Drain and remove the old ones. Erase. Restore on the old ones.

--control: the erasure comes before the drain. --store: there is a store, which is down at the restore.
"""

from restore_kit import *

store, flags = Store(int(os.environ.get("PORT", 28000)) + 61), ["--no-routes", "--shards", "1"]
os.environ.update(store.env)
flags += ["--history-store", "s3://fleet/h"] if "--store" in sys.argv else []
cluster, old = Cluster(28000, 5, flags).boot(0, 1, 2), [0, 1, 2]
save_one(cluster, "private")
time.sleep(3)
back_up(cluster, "nightly")
cluster.boot(3, 4, 5)
holders = lambda: next(it["current"] for it in cluster.status()["replicas"] if it["name"] == "shard-0")
need(until(40, lambda: set(holders()) == set(map(cluster.address, (3, 4, 5)))), "the shard does not move")
need(*cluster.whole(60))
time.sleep(2)
if CONTROL:
    admin(cluster, "erase", "private")
for i in old:
    admin(cluster, "drain", cluster.address(i))
need(*cluster.whole(60))
time.sleep(3)
cluster.stop(*old)
time.sleep(5)
for i in old:
    admin(cluster, "remove", cluster.address(i))
if not CONTROL:
    admin(cluster, "erase", "private")
cluster.stop(3, 4, 5)
cluster.restore("nightly", old)
store.mode = "down"
cluster.start(*old)
need(until(30, cluster.status), "the restore does not start")
time.sleep(10)
is_back, problems = "private," in cluster.cli("export", timeout=10)[1], cluster.status()["problems"]
is_warned = any("no journal" in it for it in problems)
verdict(is_back and not is_warned, "the erased vehicle is exported: %s; problems: %s" % (is_back, [it[:80] for it in problems]))
