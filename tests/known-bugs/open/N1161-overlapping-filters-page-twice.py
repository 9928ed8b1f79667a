#!/usr/bin/env python3
"""With two --topic filters that overlap, one MQTT bridge pages twice for one SOS that has no time.

A bridge reads `fleet/#` and `fleet/+/alarm`. Five trucks report, and then each publishes one SOS without a fix or a time
to `fleet/ID/alarm`. With --control it reads `fleet/#` alone.
"""

from clients_kit import *

cluster, receiver, broker = Cluster(1, Cluster.QUICK), Receiver(), Mosquitto()
receiver.hook(cluster, "pager")
trucks = [f"truck-{it}" for it in range(5)]
broker.bridge("bridge", cluster, "--topic", "fleet/#", *([] if CONTROL else ["--topic", "fleet/+/alarm"]))
for _ in range(6):
    for number, truck in enumerate(trucks):
        fix = {"vehicle": truck, "time": int(time.time() * 1000), "lat": 50 + number / 10, "lon": 8}
        broker.publish(f"fleet/{truck}/gps", [json.dumps(fix)])
    time.sleep(1)
for truck in trucks:
    broker.publish(f"fleet/{truck}/alarm", [json.dumps({"vehicle": truck, "alarm": "sos"})])


def pages(truck):
    messages = list(receiver.got.get("pager", []))
    return len({id for _, id, it in messages if it["type"] == "guard.started" and it["data"]["vehicle"] == truck})


need(until(15, lambda: all(map(pages, trucks))), "an SOS has not come at all")
time.sleep(5)
counts = list(map(pages, trucks))
verdict(max(counts) > 1, f"one press of each of five trucks gave {counts} pages")
