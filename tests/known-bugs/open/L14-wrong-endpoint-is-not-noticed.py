#!/usr/bin/env python3
"""Nodes that restart with a wrong store endpoint, but the right bucket and prefix, upload history there.

Promise (history.md): nothing is uploaded to a store that has none of the cluster's objects. With --control the prefix is wrong too.
"""

from restore_kit import *

port = int(os.environ.get("PORT", 28000))
right, wrong = Store(port + 61), Store(port + 62)
os.environ.update(right.env)
cluster = Cluster(port, 40, ["--no-routes", "--shards", "1", "--history-local", "1min"], seeds=(0,))
cluster.own_flags[0] = ["--history-store", "s3://fleet/h"]
cluster.boot(0)
Load(cluster)
history = lambda store: [key for key in list(store.data) if "/fixes-" in key or "/merged-" in key]
need(until(80, lambda: history(right)), "nothing is uploaded")
cluster.stop(0)
os.environ.update(wrong.env)
cluster.own_flags[0] = ["--history-store", "s3://fleet/typo" if CONTROL else "s3://fleet/h"]
cluster.start(0)
need(until(30, cluster.status), "the node does not start")
until(60, lambda: history(wrong))
verdict(
    history(wrong), f"{len(history(wrong))} objects went to the wrong endpoint, beside {len(history(right))} at the right one"
)
