#!/usr/bin/env python3
"""The fixes of the last 45 to 55 s of a watch are never judged, and those from before a new watch are.

Promise (guard.md): a vehicle is guarded while it is watched, and "Every timely fix is judged".
Steps: two trucks cross a risk zone from 100 to 120 s. At 135 s, `was` loses its watch and `will-be` gets one.
Expected: an `entry` for `was` alone. Got: one for `will-be` alone.

--control: the watches change at 200 s.
"""

from access_kit import *

cluster = Cluster(3500, nodes=1, speed=5, flags=["--shards", "1"]).boot()
corners = [(2000, 49.9), (2400, 49.9), (2400, 50.2), (2000, 50.2), (2000, 49.9)]
cluster.ok("PUT", "/v1/zones/bad", {"type": "Polygon", "coordinates": [[[east(x), lat] for x, lat in corners]]})
cluster.ok("PUT", "/v1/priorities", {"risk_zones": ["bad"]})
cluster.ok("POST", "/v1/tags", [{"vehicle": "was", "watched": True}])
cluster.await_triage(cluster.now() - 50_000)
began = cluster.drive(lambda s: [("was", 50, east(20 * s)), ("will-be", 50.1, east(20 * s))], 400)
cluster.sleep_until(began + (200_000 if CONTROL else 135_000))
cluster.ok("POST", "/v1/tags", [{"vehicle": "was", "watched": False}, {"vehicle": "will-be", "watched": True}])
cluster.await_triage(began + 220_000)
events = cluster.feed(query="triage=true")[1]
need(not cluster.unsaved, "not every fix was saved")
told = {(it["vehicle"], it["reason"]) for it in events if it["type"] == "guard.started"}
verdict(told != {("was", "entry")}, "raised: %s" % sorted(told))
