#!/usr/bin/env python3
"""After an unclean election, a Kafka bridge skips records that Kafka has confirmed and still holds.

The bridge stores 400 records. Their leader dies, a replica with only the first 200 takes over, and 300 new records get the
offsets 200 to 499. That happens to one partition while the bridge runs, and to another while it is stopped.
With --control the replica has all 400.
"""

from connectors_kit import *

cluster, kafka = Cluster(1), Kafka({"positions": 3}, brokers=3)
writer = producer(kafka)


def write(name, partition, count):
    confirmed = set()
    for first in range(0, count, 50):
        for number in range(first, first + 50):
            fix = {"vehicle": f"{name}-{number}", "time": int(time.time() * 1000), "lat": 40 + number / 100, "lon": 8}
            done = lambda error, _, key=(fix["vehicle"], fix["time"]): error or confirmed.add(key)
            writer.produce("positions", json.dumps(fix), partition=partition, on_delivery=done)
        writer.flush(30)
    need(len(confirmed) == count, "Kafka has not taken the records")
    return confirmed


def catch_up():
    need(until(60, lambda: kafka.committed("convoy", "positions")[1:] == kafka.ends("positions")[1:]), "it has not caught up")


def elect_uncleanly(partition, name):
    kafka.cut_back("positions", partition, 400 if CONTROL else 200)
    kafka.fence(partition)
    return write(name, partition, 300)


bridge = kafka_bridge("first", kafka, cluster, "--topic", "positions")
write("old-1", 1, 400), write("old-2", 2, 400)
catch_up()
kafka.down(2)
need(until(60, lambda: "cannot read positions/2" in said("first")), "the partition has not stalled")
running = elect_uncleanly(2, "running")
catch_up()

bridge.terminate()
bridge.wait(20)
kafka.down(1)
stopped = elect_uncleanly(1, "stopped")
kafka_bridge("second", kafka, cluster, "--topic", "positions")
catch_up()
stored = cluster.stored("--late")
verdict(
    bool((running | stopped) - stored),
    f"of 300 records each, {len(running - stored)} are missing while it ran, and {len(stopped - stored)} after its restart",
)
