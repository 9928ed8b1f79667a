#!/usr/bin/env python3
"""A tenant lifts the service's corridor and forbidden stops by giving its truck a cargo for which the service has a plan.

Promise (security.md, Tenants): "It cannot undo what your own tokens have set."
Steps: the service gives Acme's truck a corridor that ends after 2 km. It has another plan for `cargo:steel`, with a
route that goes on. Acme tags the truck as steel, and it drives on.
Expected: `corridor`. Got: nothing.

--control: Acme tags it as wood.
"""

from access_kit import *

cluster = Cluster(3500, nodes=1, speed=5, flags=["--shards", "1"]).boot()
acme = cluster.tenant("acme")
route = lambda end: {"type": "LineString", "coordinates": [[east(0), 50], [east(end), 50]]}
cluster.ok("PUT", "/v1/plans/guard", {"vehicles": ["acme::truck"], "route": route(2000), "width_m": 400})
cluster.ok("PUT", "/v1/plans/steel", {"tag": "cargo:steel", "route": route(90_000)})
cluster.ok("POST", "/v1/tags", [{"vehicle": "truck", "cargo": "wood" if CONTROL else "steel"}], token=acme)
began = cluster.drive(lambda s: [("acme::truck", 50, east(20 * s))], 400)
cluster.await_triage(began + 200_000)
events = cluster.feed(query="triage=true")[1]
need(not cluster.unsaved, "not every fix was saved")
told = [it["explanation"] for it in events if it["type"] == "guard.started"]
verdict(not told, "raised: %s" % told)
