#!/usr/bin/env python3
"""After a silent truck's late fixes, nodes show its open alert at different places.

Promise (console.md): Search "gives the same answer on every node".
Steps: a console is open on node 0. A stolen truck falls silent at 2 km, and later uploads late fixes up to 4 km.
Expected: node 1 gives the same place as node 0. Got: 2 km on node 0, and 4 km on node 1.

--control: no late fixes.
"""

from guard_kit import *

cluster = Cluster(5900, speed=15, flags=["--shards", "1"])
cluster.call("PUT", "/v1/zones/yard", box(-200, -200, 200, 200))
cluster.call("PUT", "/v1/plans/night", {"vehicles": ["truck"], "secure_zones": ["yard"]})
way = path((40, 0, 0), (240, 4000, 0))
cluster.play([Tracker("truck", way, off=[(140, 9999)])])


def metres(node):
    found = [it for it in cluster.call("GET", "/v1/incidents", node=node)["incidents"] if it["reason"] == "exit"]
    return found and round((found[0]["lon"] - 9) / (degrees(1, 0)[1] - 9))


while cluster.now() < 320:
    metres(0)
    time.sleep(0.2)
cluster.send([cluster.row("truck", t, degrees(*way(t))) for t in range(145, 245, 5) if not CONTROL])
while cluster.now() < 420:
    places = [metres(0), metres(1)]
    time.sleep(0.2)
verdict(abs(places[0] - places[1]) > 500, "metres from the yard on nodes 0 and 1: %s" % places)
