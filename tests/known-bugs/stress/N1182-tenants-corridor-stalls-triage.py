#!/usr/bin/env python3
"""One tenant's plan and one request make the service's own theft reach its webhook late.

The plan is for 100 trucks, with a route of 10,000 positions whose long, slanting legs pass 1.4 km away. Each truck has a fix
a second for 30 s, 560 m from the last leg, with a stated accuracy of 64 m. With --control the route has only its last leg,
and no accuracy is stated.
"""

from tenants_kit import *

cluster = Cluster(3500, flags=["--lateness-ms", "5000"]).boot()
tenant, trucks = cluster.tenant("acme"), [f"t{i}" for i in range(100)]
winding = [((-3_000, -1_000), (1_000, 3_000))[i % 2] for i in range(0 if CONTROL else 9_996)]
route = {"type": "LineString", "coordinates": lon_lats(*winding, (3_000, 3_000), (3_000, -560), (-3_000, -560))}
time.sleep(2)
cluster.ok("PUT", "/v1/plans/run", {"vehicles": trucks, "route": route}, token=tenant)
start, told = steal_a_truck(cluster)
cluster.sleep_until(start + 3_000)
rows = [
    "%s,%d,%.7f,%.7f,%s\n" % (it, start + 1_000 * s, *lat_lon(3 * k + s / 10, 0), "" if CONTROL else "64")
    for k, it in enumerate(trucks)
    for s in range(30)
]
answer = cluster.ok("POST", "/v1/positions", "vehicle,time,lat,lon,accuracy\n" + "".join(rows), token=tenant)
need(answer["saved"] == len(rows), "some rows were refused")
judge_the_theft(cluster, start, told)
