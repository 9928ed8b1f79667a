#!/usr/bin/env python3
"""After `trust-disk`, a repeated erasure ends while objects that were uploaded without that copy still hold the vehicle.

Promise (history.md): an erasure rewrites each file that holds its fixes, "on every copy and in the object store. `convoy status` has a
line `erasing` until that is done". runbook.md: erasures that the last copy has missed are repeated.
Steps: one node stops, and the others go on uploading. A vehicle is erased, and their `data/` is lost. The node returns, and is
given `trust-disk`. The store is healthy throughout. It takes about three minutes.

--control: the erasure is ordered after `trust-disk` instead.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
flags = ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/h", "--history-local", "2min"]
cluster = Cluster(28000, 40, flags).boot(0, 1, 2)
objects = lambda: {key: it for key, it in store.data.copy().items() if key.split("/")[2] == "1"}
load = Load(cluster, lambda at: ["%s,%d,50,8" % (name, at) for name in ("private", "other")])
time.sleep(3)
cluster.stop(2)
need(until(150, lambda: len(objects()) > 25), "too little is in the store")
load.finish()
if not CONTROL:
    admin(cluster, "erase", "private")
cluster.kill(0, 1)
for i in (0, 1):
    shutil.rmtree(cluster.folder(i) + "/data")
cluster.start(0, 1, 2)
need(until(40, lambda: cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[2])[0] == 0, 1), "the disk is not trusted")
need(*cluster.whole(60))
if CONTROL:
    admin(cluster, "erase", "private")
is_erasing = lambda: "erasing" in cluster.cli("status")[1]
need(until(10, is_erasing), "nothing is being erased")
need(until(180, lambda: not is_erasing(), 2), "the erasure does not end")
left = sorted(key for key, it in objects().items() if b"private" in it)
verdict(bool(left), "the erasure has ended, and %d objects have the vehicle: %s" % (len(left), left[:1]))
