#!/usr/bin/env python3
"""After an outage, a tenant's webhook gets an alarm's `alert.ranked` after that alarm's `guard.ended`, and no end follows.

Five of a tenant's watched trucks press once each, while the tenant's receiver answers 503 for 13 minutes. It comes back
just after a try of the ordinary lane, so the alarm lane's turn comes first. With --control the receiver stays up.
"""

from access_kit import *

cluster = Cluster(3500, nodes=1, speed=30, flags=["--no-routes", "--shards", "2"], cores=2).boot()
is_down, refused = not CONTROL, []


def answer(message):
    refused.extend([message["type"]] * is_down)
    return 503 if is_down else 200


acme, pager = cluster.tenant("acme"), Pager(cluster, answer)
cluster.ok("PUT", "/v1/tenant-webhooks/acme", {"url": pager.url})
time.sleep(3)
start, trucks = cluster.now(), [f"truck-{it}" for it in range(5)]
cluster.ok("POST", "/v1/tags", "vehicle,watched\n" + "".join(it + ",true\n" for it in trucks), token=acme)
for step in range(78):
    cluster.sleep_until(start + step * 10_000)
    rows = [(id, cluster.now(), north(5000 * at), east(100 * step), "sos" * (step == at)) for at, id in enumerate(trucks)]
    cluster.send(rows, acme)
refused.clear()
until(20, lambda: "alert.ranked" in refused, 0.02)
is_down = False
need(until(60, lambda: all("guard.ended" in pager.alarms(it) for it in trucks)), "the alarms have not ended")
need(until(60, lambda: cluster.ok("GET", "/v1/tenant-webhooks")["webhooks"][0]["lag_slices"] < 15), "the endpoint is behind")
time.sleep(2)
orders = list(map(pager.alarms, trucks))
late = [it for it in orders if it[-1] != "guard.ended"]
verdict(late, f"{len(late)} of 5 alarms had a message after their end, as in {(late or orders)[0]}")
