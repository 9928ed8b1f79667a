#!/usr/bin/env python3
"""A tenant's tag ends the `exit` of the service's own plan, and once the tag is gone the truck is driven off unguarded.

Promise (guard.md): your plan for a tag that a tenant has set "lifts none of your watch or of your other plans".
Steps: the service's plan for the truck secures `yard`, and its plan for `cargo:steel` secures `mill`. The truck leaves the
yard at 40 s, and stands in the mill from 90 s. Acme tags it at 110 s and changes the tag at 160 s. It drives off at 200 s.
Expected: an open `exit`. Got: none.

--control: Acme sets no such tag.
"""

from access_kit import *

cluster = Cluster(3200, nodes=1, speed=5, flags=["--shards", "1"]).boot()
acme = cluster.tenant("acme")
for name, west in [("yard", -200), ("mill", 1000)]:
    corners = [(0, 49.99), (400, 49.99), (400, 50.01), (0, 50.01), (0, 49.99)]
    cluster.ok("PUT", "/v1/zones/" + name, {"type": "Polygon", "coordinates": [[[east(west + x), lat] for x, lat in corners]]})
cluster.ok("PUT", "/v1/plans/guard", {"vehicles": ["acme::truck"], "secure_zones": ["yard"]})
cluster.ok("PUT", "/v1/plans/steel", {"tag": "cargo:steel", "secure_zones": ["mill"]})
metres = lambda s: 20 * (min(max(s - 30, 0), 60) + max(s - 200, 0)) + s % 3
began = cluster.drive(lambda s: [("acme::truck", 50, east(metres(s)))], 400)
for at_s, cargo in [(110, "wood" if CONTROL else "steel"), (160, "sand")]:
    cluster.sleep_until(began + at_s * 1000)
    cluster.ok("POST", "/v1/tags", [{"vehicle": "truck", "cargo": cargo}], token=acme)
cluster.await_triage(began + 270_000)
events = [it for it in cluster.feed(query="triage=true")[1] if it["type"].startswith("guard.")]
need(not cluster.unsaved, "not every fix was saved")
need(events, "it never left the yard")
verdict(events[-1]["type"] == "guard.ended", "told: %s" % [(it["type"], it["explanation"]) for it in events])
