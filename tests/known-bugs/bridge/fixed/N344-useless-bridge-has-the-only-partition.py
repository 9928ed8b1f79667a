#!/usr/bin/env python3
"""A Kafka bridge whose only node answers, but has no cluster, keeps a topic's only partition from a working bridge.

With --control that node is killed.
"""

import itertools

from connectors_kit import *

# The first member sorts first, and so keeps the partition.
uuid.uuid4 = itertools.count(1000).__next__
cluster, kafka = Cluster(), Kafka({"positions": 1})
at = lambda offset: f"127.0.0.1:{PORT + offset}"
lone = spawn(
    "lone", CONVOY, "node", "--data", "lone", "--listen", at(5), "--peer-listen", at(25), "--seeds", at(26), "--cores", 1
)
need(until(30, lambda: listens(PORT + 5)), "the lone node does not listen")
urls, cluster.urls = cluster.urls, "http://" + at(5)
kafka_bridge("bad", kafka, cluster, "--topic", "positions")
need(until(30, lambda: kafka.groups.get("convoy", Group()).assigned), "the first bridge does not join")
cluster.urls, fleet = urls, Fleet(kafka)
kafka_bridge("good", kafka, cluster, "--topic", "positions")
need(until(30, lambda: len(kafka.groups["convoy"].assigned) == 2), "the second bridge does not join")
if CONTROL:
    lone.kill()
time.sleep(5)
sent = fleet.stop()
missing = lambda: sent.keys() - cluster.stored("--late")
until(30, lambda: not missing(), gap=1)
verdict(missing(), f"{len(missing())} of {len(sent)} positions are not stored")
