#!/usr/bin/env python3
"""Added partitions are still never read, if the group's leader is a bridge for another topic.

One cluster has one group, and two bridges, since one topic has CSV and the other JSON. The second topic grows from two
partitions to four. With --control it has four from the start. $WAIT_S (20) is how long the load goes on.
"""

from connectors_kit import *

cluster, kafka = Cluster(), Kafka({"csv": 2, "json": 4 if CONTROL else 2})
kafka_bridge("first", kafka, cluster, "--topic", "csv", "--payload", "csv")
need(until(30, lambda: kafka.groups.get("convoy", Group()).assigned), "the first bridge does not join")
kafka_bridge("second", kafka, cluster, "--topic", "json")
fleet, witness = Fleet(kafka, "json"), Witness(kafka, "json", **{"topic.metadata.refresh.interval.ms": 3000})
need(until(30, lambda: min(kafka.committed("convoy", "json")) > 0), "the second bridge reads nothing")
kafka.grow("json", 4)
time.sleep(int(os.environ.get("WAIT_S", 20)))
sent = fleet.stop()
need(min(kafka.ends("json")) > 0, "the producer does not use the new partitions")
need(until(15, lambda: sent.keys() <= witness.fixes()), "librdkafka does not get every record either")
until(10, lambda: sent.keys() <= cluster.stored("--late"), gap=2)
missing = sent.keys() - cluster.stored("--late")
log("ends", kafka.ends("json"), "committed", kafka.committed("convoy", "json"), repr(said("first")), repr(said("second")))
verdict(missing, f"of {len(sent)} positions, which librdkafka read all, {len(missing)} are in no export")
