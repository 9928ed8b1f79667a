#!/usr/bin/env python3
"""A Kafka bridge whose only node answers, but has no cluster, keeps its partitions from a working bridge.

With --control that node is killed.
"""

from connectors_kit import *

cluster, kafka = Cluster(), Kafka({"positions": 4})
kafka_bridge("good", kafka, cluster, "--topic", "positions")
at = lambda offset: f"127.0.0.1:{PORT + offset}"
lone = spawn(
    "lone", CONVOY, "node", "--data", "lone", "--listen", at(5), "--peer-listen", at(25), "--seeds", at(26), "--cores", 1
)
urls, cluster.urls = cluster.urls, "http://" + at(5)
kafka_bridge("bad", kafka, cluster, "--topic", "positions")
cluster.urls, fleet = urls, Fleet(kafka)
time.sleep(8)
if CONTROL:
    lone.kill()
time.sleep(15)
sent = fleet.stop()
missing = lambda: sent.keys() - cluster.stored("--late")
until(25, lambda: not missing(), gap=1)
verdict(missing(), f"{len(missing())} of {len(sent)} positions are not stored")
