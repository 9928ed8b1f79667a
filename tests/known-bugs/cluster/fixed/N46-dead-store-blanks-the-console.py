#!/usr/bin/env python3
"""With a short `history_local`, a node that has to build its list of alerts gives none while the store is down.

Promise (docs/history.md): "A slow or dead store delays no position and no new alert ... reads of the older part fail".
Steps: `history_local` is 30 minutes. Some alerts move to the store, which then answers 503. A node is restarted.
Expected: its console lists the new alerts, perhaps with `complete` false. Got: 503, for as long as the store is down.

--control leaves the store up.
"""

from restore_kit import *

cluster = Cluster(16600, 25, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/c", "--history-local", "30min"])
store = Store(cluster.port + 41)
os.environ.update(store.env)
Load(cluster.boot(0, 1, 2))
call(cluster, "GET", "/v1/incidents")
need(until(150, lambda: cluster.status()["replicas"][0]["history"]["remote_bytes"], 1), "no alerts are uploaded")
time.sleep(2)
if not CONTROL:
    store.mode = "down"
cluster.stop(1)
cluster.start(1)
need(until(30, lambda: cluster.request(1, "GET", "/readyz")[0] == 200), "the node is not ready")
ask = lambda: cluster.request(1, "GET", "/v1/incidents")
verdict(not until(30, lambda: ask()[0] == 200), "/v1/incidents gives %d %.100s" % ask())
