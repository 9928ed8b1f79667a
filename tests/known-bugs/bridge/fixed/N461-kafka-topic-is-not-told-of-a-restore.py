#!/usr/bin/env python3
"""After a restore, an SOS that began since the backup stays open in the Kafka alerts topic, with no notice.

The steps are N318's, with an SOS before the backup too. Each partition must get `alerts.reset`, and after it only that
earlier SOS must be open.
"""

import connectors_kit as connectors
from restore_kit import *

PARTITIONS = 3


def held(events):
    """What a consumer holds that follows the manual. It sees the partitions in any order."""
    alerts = {}
    for it in events:
        place = (it["slice"], it["index"])
        if it["type"] == "alerts.reset":
            alerts = {id: start for id, start in alerts.items() if start[0] > place}
        elif it["type"] == "guard.started":
            alerts[it["id"]] = (place, it["vehicle"])
        elif it["type"] == "guard.ended":
            alerts.pop(it["id"], None)
    return sorted(vehicle for _, vehicle in alerts.values())


def scene():
    kafka = connectors.Kafka({"alerts": PARTITIONS})
    flags = ["--broker", "kafka://" + kafka.bootstrap, "--group", "convoy", "--url", cluster.urls(), "--alerts-topic", "alerts"]
    connectors.spawn("bridge", CONVOY, "bridge", *flags)
    witness = connectors.Witness(kafka, "alerts")
    trucks, start = ["early", "late"], cluster.now()
    call(cluster, "POST", "/v1/tags", [{"vehicle": it, "watched": True} for it in trucks])
    Load(cluster, lambda at: ["%s,%d,%d,%.6f" % (it, at, 50 + n, 8 + (at - start) / 5e6) for n, it in enumerate(trucks)])
    seen = lambda: [it for it, _ in list(witness.seen)]

    def press(truck):
        wait_s(cluster, 40)
        call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\n%s,%d,,,sos\n" % (truck, cluster.now()), "text/csv")
        need(until(30, lambda: truck in held(seen())), "the SOS is not told")

    wait_s(cluster, 40)
    press("early")
    back_up(cluster, "nightly")
    press("late")
    cluster.stop(0, 1, 2)
    cluster.restore("nightly", [0, 1, 2])
    cluster.boot(0, 1, 2)
    admin(cluster, "take-over")
    copies = lambda: collections.Counter(it["id"] for it in seen() if it["type"] == "alerts.reset")
    if not until(40, lambda: copies() and min(copies().values()) >= PARTITIONS):
        verdict(True, f"the topic has these resets: {copies()}")
    # On a slow machine the earlier SOS has lapsed by now.
    in_cluster = lambda: held(feed(cluster, "&triage=true"))
    is_right = until(20, lambda: held(seen()) == in_cluster())
    verdict(not is_right or "late" in held(seen()), f"the topic has {held(seen())} open, and the cluster {in_cluster()}")


cluster = Cluster(27600, 15, ["--no-routes", "--shards", "1"])
try:
    cluster.boot(0, 1, 2)
    scene()
except SystemExit as end:
    cluster.close()
    connectors.finish(end.code)
