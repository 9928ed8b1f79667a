#!/usr/bin/env python3
"""A zone that is redrawn judges the last 45 to 55 s by its new outline.

Promise (guard.md): `entry` is raised when a vehicle enters its forbidden zones.
Steps: `entered` crosses the forbidden zone from 100 to 120 s, while `honest` drives 11 km away. At 135 s the zone is
moved to where `honest` had driven.
Expected: an `entry` for `entered` alone. Got: one for `honest` alone, which was never in a forbidden zone.

--control: the zone is moved at 200 s.
"""

from access_kit import *


def draw(lat):
    corners = [(2000, -0.01), (2400, -0.01), (2400, 0.01), (2000, 0.01), (2000, -0.01)]
    cluster.ok("PUT", "/v1/zones/bad", {"type": "Polygon", "coordinates": [[[east(x), lat + y] for x, y in corners]]})


cluster = Cluster(3500, nodes=1, speed=5, flags=["--shards", "1"]).boot()
draw(50)
cluster.ok("PUT", "/v1/plans/a", {"vehicles": ["entered", "honest"], "forbidden_zones": ["bad"]})
began = cluster.drive(lambda s: [("entered", 50, east(20 * s)), ("honest", 50.1, east(20 * s))], 400)
cluster.sleep_until(began + (200_000 if CONTROL else 135_000))
draw(50.1)
cluster.await_triage(began + 220_000)
events = cluster.feed(query="triage=true")[1]
need(not cluster.unsaved, "not every fix was saved")
told = {(it["vehicle"], it["reason"]) for it in events if it["type"] == "guard.started"}
verdict(told != {("entered", "entry")}, "raised: %s" % sorted(told))
