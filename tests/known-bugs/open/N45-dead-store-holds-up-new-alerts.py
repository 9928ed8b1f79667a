#!/usr/bin/env python3
"""While the object store does not answer, readers of old alerts hold up those who ask for new ones.

Promise (docs/history.md): "A slow or dead store delays no position and no new alert ... reads of the older part fail".
Steps: old alerts move to the store, which then stops answering. Four readers ask for old alerts, each from its own
cursor, and ask again a second after each failure. Another asks for the latest slice, and then for the last three.
Expected: that poll is answered at once, since those alerts are on the disks. Got: it waits for as long as the others do.

--control leaves the store up.
"""

from restore_kit import *

READERS = int(os.environ.get("READERS", 4))
cluster = Cluster(17200, 25, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/c", "--history-local", "10min"])
store = Store(cluster.port + 41)
os.environ.update(store.env)
cluster.boot(0, 1, 2)
old_answers = collections.Counter()
call(cluster, "GET", "/v1/incidents")
Load(cluster)
need(until(120, lambda: cluster.status()["replicas"][0]["history"]["remote_bytes"], 1), "no alerts are uploaded")
time.sleep(2)
cluster.stop(0, 1, 2)  # Uploaded files would stay on the disks for 90 s more.
cluster.boot(0, 1, 2)
if not CONTROL:
    store.mode = os.environ.get("STORE", "hung")


def read_old(after):
    for _ in range(100):
        old_answers[cluster.request(1, "GET", "/v1/alerts?after=%d" % after, timeout=100)[0]] += 1
        time.sleep(1)


def poll():
    began, after = time.time(), cluster.get("/v1/alerts?after=now", 1)["published"] - 3
    code, body = cluster.request(1, "GET", "/v1/alerts?after=%d" % after, timeout=30)
    log("the last three slices:", code, "after %.2f s" % (time.time() - began), "" if code == 200 else body[:200])
    time.sleep(2)
    return code == 200 and time.time() - began - 2


need(0 < poll() < 1, "a poll is slow without any other reader")
for n in range(READERS):
    background(read_old, cluster.charter["first_slice"] + 10 + n)
time.sleep(2)
waits = [poll() or 30 for _ in range(2)]
log("the readers of old alerts got", dict(old_answers))
verdict(max(waits) > 3, "polls for new alerts waited %s s" % ", ".join("%.1f" % it for it in waits))
