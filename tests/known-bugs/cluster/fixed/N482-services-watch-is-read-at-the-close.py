#!/usr/bin/env python3
"""Whether a tenant's tag lifts the service's watch is decided by the watch of a minute after the fix.

Promise (guard.md): a watch holds for the fixes from its own time, and the plan of a tenant's tag lifts none of it.
Steps: the plan for `cargo:steel` permits a zone of risk. Acme tags two trucks so, and both cross it from 100 to 120 s.
At 137 s, `was` loses the service's watch and `will-be` gets one.
Expected: an `entry` for `was` alone. Got: one for `will-be` alone.

--control: the watches change at 200 s.
"""

from access_kit import *

cluster = Cluster(3500, nodes=1, speed=5, flags=["--shards", "1"]).boot()
acme = cluster.tenant("acme")
corners = [(2000, 49.9), (2400, 49.9), (2400, 50.2), (2000, 50.2), (2000, 49.9)]
cluster.ok("PUT", "/v1/zones/bad", {"type": "Polygon", "coordinates": [[[east(x), lat] for x, lat in corners]]})
cluster.ok("PUT", "/v1/priorities", {"risk_zones": ["bad"]})
cluster.ok("PUT", "/v1/plans/steel", {"tag": "cargo:steel", "stop_zones": ["bad"]})
cluster.ok("POST", "/v1/tags", [{"vehicle": it, "cargo": "steel"} for it in ("was", "will-be")], token=acme)
cluster.ok("POST", "/v1/tags", [{"vehicle": "acme::was", "watched": True}])
began = cluster.drive(lambda s: [("acme::was", 50, east(20 * s)), ("acme::will-be", 50.1, east(20 * s))], 400)
cluster.sleep_until(began + (200_000 if CONTROL else 137_000))
cluster.ok("POST", "/v1/tags", [{"vehicle": "acme::was", "watched": False}, {"vehicle": "acme::will-be", "watched": True}])
cluster.await_triage(began + 220_000)
events = cluster.feed(query="triage=true")[1]
need(not cluster.unsaved, "not every fix was saved")
told = {(it["vehicle"], it["reason"]) for it in events if it["type"] == "guard.started"}
verdict(told != {("acme::was", "entry")}, "raised: %s" % sorted(told))
