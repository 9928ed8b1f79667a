#!/usr/bin/env python3
"""While a truck is off its tenant's corridor, leaving the service's corridor raises nothing.

Promise (security.md, Tenants): "It cannot undo what your own tokens have set." guard.md: the two "are judged apart".
Steps: the service's corridor runs east. Acme has an old plan with a route elsewhere. The truck keeps to the service's
corridor for 150 s, and then turns north.
Expected: a `corridor` alert once it has turned. Got: only the one for Acme's route, from long before.

--control: Acme's plan has no route.
"""

from access_kit import *

cluster = Cluster(5900, nodes=1, speed=10, flags=["--shards", "1"]).boot()
acme = cluster.tenant("acme")
route = lambda lat: {"type": "LineString", "coordinates": [[8, lat], [8.2, lat]]}
cluster.ok("PUT", "/v1/plans/guard", {"vehicles": ["acme::truck"], "route": route(50), "width_m": 400})
own = {"stop_s_max": 3600} if CONTROL else {"route": route(49), "width_m": 3000}
cluster.ok("PUT", "/v1/plans/old", {"vehicles": ["truck"], **own}, token=acme)
began = cluster.now()
cluster.drive(lambda s: [("acme::truck", 50 + max(0, s - 150) * 15e-5, 8 + min(s, 150) * 2e-4)], 900)
cluster.sleep_until(began + 330_000)
events = [it for it in cluster.feed(query="triage=true")[1] if it.get("reason") == "corridor"]
for it in events:
    print(it["type"], "%d m off the service's route:" % ((it["lat"] - 50) * 111_195), it["explanation"])
need(events, "no corridor alert at all")
told = [it for it in events if it["type"] == "guard.started" and it["lat"] > 50.001]
verdict(not told, "%d alerts since it left the service's corridor" % len(told))
