#!/usr/bin/env python3
"""A tenant's own plan switches off the corridor that the service has set, and ends its open alert.

Promise (security.md, Tenants): "It cannot undo what your own tokens have set." CHANGELOG 0.6.1: "A haulier cannot switch off the guard."
Steps: the service gives two of Acme's trucks a corridor to the east. Both drive north. Acme saves a plan with a corridor
100 km wide: for `early` before it sets off, and for `late` once that has its alert.
Expected: both have an open `corridor` alert. Got: none comes for `early`, and that of `late` ends.

--control: Acme's plans have no route.
"""

from access_kit import *

cluster = Cluster(5900, nodes=1, speed=20, flags=["--shards", "1"]).boot()
acme = cluster.tenant("acme")
route = {"type": "LineString", "coordinates": [[8, 50], [8.2, 50]]}
cluster.ok("PUT", "/v1/plans/guard", {"vehicles": ["acme::early", "acme::late"], "route": route, "width_m": 400})
own = {"stop_s_max": 3600} if CONTROL else {"route": route, "width_m": 100_000}
save = lambda name: cluster.ok("PUT", "/v1/plans/" + name, {"vehicles": [name], **own}, token=acme)
save("early")
cluster.drive(lambda s: [("acme::early", 50 + s * 15e-5, 8), ("acme::late", 50 + s * 15e-5, 8.1)], 900)
events = lambda: [it for it in cluster.feed(query="triage=true")[1] if it.get("reason") == "corridor"]
need(until(30, events), "no corridor alert")
save("late")
cluster.sleep_until(cluster.now() + 150_000)
is_open = {}
for it in events():
    print(it["type"], it["vehicle"], "%d m off:" % ((it["lat"] - 50) * 111_195), it["explanation"])
    is_open[it["vehicle"]] = it["type"] == "guard.started"
verdict(sum(is_open.values()) < 2, "of two trucks far off the service's corridor, %d have an open alert" % sum(is_open.values()))
