#!/usr/bin/env python3
"""The repeat of an order from before the backup, which is to change nothing, makes a restore ignore a longer period.

Promise (backup.md): a restore keeps everything until `retain` is given again.
Steps: `retain 1h` with an Idempotency-Key. Back up. `retain forever`. Restore on a new machine while the store is down. The first
order is repeated with its key. The store comes back.

--control: no repeat.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
cluster = Cluster(28000, 1, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/h"], seeds=(0,)).boot(0)


def order():
    link = http.client.HTTPConnection("127.0.0.1", cluster.port, timeout=30)
    headers = {"Content-Type": "application/json", "Idempotency-Key": "5f1c0e7a9b3d4c28"}
    with contextlib.suppress(OSError), contextlib.closing(link):
        link.request("POST", "/v1/admin", json.dumps({"retain": {"seconds": 3600}}), headers)
        return link.getresponse().status == 200


need(until(30, order), "the order is refused")
back_up(cluster, "nightly")
admin(cluster, "retain", "forever")
need(order() and cluster.status()["fixes_retention_s"] == 0, "a repeat takes effect on the original")
cluster.stop(0)
cluster.restore("nightly", [0])
shutil.rmtree(cluster.folder(0) + "/journal")
store.mode = "down"
cluster.start(0)
need(until(60, cluster.status if CONTROL else order), "the restore does not answer")
store.mode = "up"
need(*cluster.whole(90))
is_kept = until(20, lambda: cluster.status()["fixes_retention_s"] == 0)
verdict(not is_kept, "the period is %d s" % cluster.status()["fixes_retention_s"])
