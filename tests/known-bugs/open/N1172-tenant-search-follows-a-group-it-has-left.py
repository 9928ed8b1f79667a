#!/usr/bin/env python3
"""A tenant's `/v1/search` filters a convoy that its truck has left by when the strangers part, and so tells it that time.

Six strangers drive together for 15 minutes. The tenant's truck turns off after 5, and with --control stays to the end.
"""

from datetime import datetime

from access_kit import *

cluster = Cluster(3500, nodes=1, speed=25, flags=["--no-routes", "--shards", "2"], cores=2).boot()
acme, start, leaves_s = cluster.tenant("acme"), cluster.now() // 10_000 * 10_000, 900 if CONTROL else 300
for s in range(0, 1200, 5):
    at = start + s * 1000
    cluster.sleep_until(at)
    cluster.send([(f"stranger-{n}", at, north(n * 10 * max(0, s - 900)), east(15 * s + 10 * n)) for n in range(6)])
    cluster.send([("truck", at, north(-10 * max(0, s - leaves_s)), east(15 * s))], acme)


def search(query="", **more):
    return cluster.ok("GET", "/v1/search?kind=convoy" + query, **more)["incidents"]


def ended_s(rows):
    need(len(rows) == 1 and rows[0]["ended"], f"there is not one ended convoy: {rows}")
    return datetime.fromisoformat(rows[0]["ended"]).timestamp() - start / 1000


own_s, whole_s = ended_s(search(token=acme)), ended_s(search())
early, late = start, cluster.now()
while late - early > 1000:
    middle = (early + late) // 2
    early, late = (early, middle) if search(f"&until={middle}", token=acme) else (middle, late)
found_s = (late - start) / 1000
verdict(
    found_s > own_s + 60,
    f"the convoy ended after {own_s:.0f} s for the tenant and after {whole_s:.0f} s for the strangers; "
    f"the tenant's `until` first lists it at {found_s:.0f} s",
)
