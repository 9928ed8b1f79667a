#!/usr/bin/env python3
"""After a loss of disks, the Kafka alerts topic has convoys that never end, and no word that the groups restarted.

The steps are N234's. Six nodes; one holder of the control log stops. 12 convoys start, and the topic gets them. The other two
holders lose their disks, and the survivor is trusted. The traffic stops. With --control the survivor stops after the starts.
"""

import connectors_kit as connectors
from suspects_kit import *

cluster = Partitioned(27600, speed=15)
receiver, kafka = Receiver(cluster), connectors.Kafka({"alerts": 1})
flags = ["--broker", "kafka://" + kafka.bootstrap, "--group", "convoy", "--url", cluster.urls(), "--alerts-topic", "alerts"]
bridge = connectors.spawn("bridge", CONVOY, "bridge", *flags)
witness = connectors.Witness(kafka, "alerts")


def left_open(messages):
    groups = set()
    for it in messages:
        if it["type"] == "group.started":
            groups.add(it["id"])
        elif it["type"] == "group.ended":
            groups.discard(it["id"])
        elif it["type"] == "alerts.reset":
            groups.clear()
        elif it["type"] == "groups.restarted":
            groups = {group for group in groups if int(group.split("-")[0]) >= it["slice"]}
    return len(groups)


def scene():
    in_topic = lambda: left_open(it for it, _ in list(witness.seen))
    need(pass_slices(cluster, 3), "no slice is published")
    survivor = next(i for i in cluster.spared if i != coordinator(cluster))
    if not CONTROL:
        cluster.kill(survivor)
    cluster.drive()
    need(until(30, lambda: in_topic() >= 12), "the topic lacks the starts")
    cluster.kill(survivor)
    need(pass_slices(cluster, 3), "no slice is published")
    cluster.kill(*cluster.spared)
    for i in set(cluster.spared) - {survivor}:
        shutil.rmtree(cluster.folder(i))
    cluster.start(*cluster.spared)
    time.sleep(5)
    need(cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[survivor])[0] == 0, "trust-disk is refused")
    need(*cluster.whole(40))
    cluster.load.finish()
    need(pass_slices(cluster, 30) and not call(cluster, "GET", "/v1/groups")["groups"], "the groups do not end")
    goal = published(cluster)
    is_through = until(30, lambda: kafka.committed("convoy.alerts", "alerts")[0] >= goal)
    need(is_through, "the bridge does not catch up: " + connectors.said("bridge")[-500:])
    time.sleep(3)
    print("the topic has", dict(collections.Counter(it["type"] for it, _ in witness.seen)))
    verdict(in_topic() > 0, f"groups left open: {in_topic()} in the topic, {left_open(receiver.taken)} at the webhook")


try:
    scene()
except SystemExit as end:
    cluster.close()
    connectors.finish(end.code)
