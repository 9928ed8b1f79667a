#!/usr/bin/env python3
"""After a restore, an SOS that began since the backup stays open in the Kafka alerts topic, with no `alerts.voided`.

The steps are N318's. With --control the SOS comes before the backup.
"""

import connectors_kit as connectors
from restore_kit import *


def scene():
    kafka = connectors.Kafka({"alerts": 1})
    flags = ["--broker", "kafka://" + kafka.bootstrap, "--group", "convoy", "--url", cluster.urls(), "--alerts-topic", "alerts"]
    connectors.spawn("bridge", CONVOY, "bridge", *flags)
    witness = connectors.Witness(kafka, "alerts")
    call(cluster, "POST", "/v1/tags", [{"vehicle": "truck", "watched": True}])
    start = cluster.now()
    Load(cluster, lambda at: ["truck,%d,50,%.6f" % (at, 8 + (at - start) / 5e6)])
    row = lambda: "vehicle,time,lat,lon,alarm\ntruck,%d,,,sos\n" % cluster.now()
    sos, backup = lambda: call(cluster, "POST", "/v1/positions", row(), "text/csv"), lambda: back_up(cluster, "nightly")
    for step in (sos, backup) if CONTROL else (backup, sos):
        wait_s(cluster, 80)
        step()
    told = lambda: [it["type"] for it, _ in list(witness.seen) if it["id"].startswith("alarm") or "void" in it["type"]]
    need(until(20, told), "the SOS is not told")
    cluster.stop(0, 1, 2)
    cluster.restore("nightly", [0, 1, 2])
    cluster.boot(0, 1, 2)
    admin(cluster, "take-over")
    goal = cluster.now() // 10_000 + 72
    is_through = until(70, lambda: kafka.committed("convoy.alerts", "alerts")[0] >= goal)
    need(is_through, "the bridge does not go on: " + connectors.said("bridge")[-500:])
    time.sleep(2)
    verdict(not {"guard.ended", "alerts.voided"} & set(told()), f"12 minutes after the restore, the topic has {told()}")


cluster = Cluster(27600, 30, ["--no-routes", "--shards", "1"])
try:
    cluster.boot(0, 1, 2)
    scene()
except SystemExit as end:
    cluster.close()
    connectors.finish(end.code)
