#!/usr/bin/env python3
"""N78 is back if another of the bridge's topics has been deleted, or (with --many) if it reads 60 topics: a dead broker's partitions stay unread.

Promise: feeds.md: "bridges find new leaders and added partitions within seconds". With --control there are two topics, and both stay.
Needs connectors_kit.py on PYTHONPATH, for its brokers, and confluent_kafka.
"""

from connectors_kit import *

MANY = "--many" in sys.argv
topics = {f"other{i}": 1 for i in range(59 if MANY else 1)} | {"positions": 3}
cluster, kafka = Cluster(), Kafka(topics, brokers=3)
kafka_bridge("bridge", kafka, cluster, *[word for it in topics for word in ("--topic", it)])
fleet = Fleet(kafka, vehicles=20)
need(until(40, lambda: min(kafka.committed("convoy", "positions")) > 0), "the bridge reads nothing")
if not CONTROL and not MANY:
    kafka.topics = {"positions": kafka.topics["positions"]}
time.sleep(4)
kafka.down(2), time.sleep(1), kafka.fence(2), time.sleep(5)
ends = kafka.ends("positions")
is_read = until(20, lambda: all(at >= end for at, end in zip(kafka.committed("convoy", "positions"), ends)))
log(said("bridge").splitlines()[-3:])
log(
    "Metadata requests in the last 10 s:",
    sum(at > time.time() - 10 and key == 3 and who == "convoy-bridge" for at, _, key, who in kafka.requests),
)
verdict(not is_read, f"the ends were {ends}; committed: {kafka.committed('convoy', 'positions')}")
