#!/usr/bin/env python3
"""A new Kafka group raises a month-old record's SOS as one of today, if the row has no time or an unset clock.

With --control the rows have their true time.
"""

from connectors_kit import *

cluster, kafka, then_ms = Cluster(flags=Cluster.QUICK), Kafka({"positions": 1}), int(T0 - 30 * 86400) * 1000
rows = {"timeless": {}, "unset": {"time": "1980-01-06T00:02:00Z"}}
api(cluster, "PUT", "/v1/plans/p", {"vehicles": list(rows)})
writer = producer(kafka)
for name, row in rows.items():
    row = dict(vehicle=name, lat=0, lon=0, alarm="sos") | ({"time": then_ms} if CONTROL else row)
    writer.produce("positions", json.dumps(row), timestamp=then_ms)
writer.flush()
time.sleep(10)
kafka_bridge("bridge", kafka, cluster, "--topic", "positions")
need(until(30, lambda: kafka.committed("convoy", "positions") == [2]), "the bridge reads nothing")
time.sleep(12)
alerts = [it for it in cluster.cli("alerts", "--triage").stdout.splitlines() if '"guard.started"' in it]
verdict(alerts, f"records that Kafka dates a month back raised {len(alerts)} alerts today")
