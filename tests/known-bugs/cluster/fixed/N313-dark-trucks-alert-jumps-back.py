#!/usr/bin/env python3
"""After a failover, a stolen truck's open alert is shown back at its yard, kilometres from where it was last seen.

Promise (console.md): Search "gives the same answer on every node"; an incident's place "is renewed after each slice".
Steps: a console is open on node 0. A truck leaves its secure zone, drives 4 km and is jammed. Node 0 is killed.
Expected: node 1 gives the same place for the open `exit` alert. Got: the place at which it was raised.

--control: the truck parks there, and goes on reporting.
"""

from guard_kit import *

cluster = Cluster(5900, speed=15, flags=["--shards", "1"])
cluster.call("PUT", "/v1/zones/yard", box(-200, -200, 200, 200))
cluster.call("PUT", "/v1/plans/night", {"vehicles": ["truck"], "secure_zones": ["yard"]})
cluster.play([Tracker("truck", path((40, 0, 0), (240, 4000, 0)), off=[] if CONTROL else [(240, 9999)])])


def metres(node, target="/v1/incidents"):
    found = [it for it in cluster.call("GET", target, node=node)["incidents"] if it["reason"] == "exit"]
    return found and round((found[0]["lon"] - 9) / (degrees(1, 0)[1] - 9))


while cluster.now() < 450:
    metres(0)
    time.sleep(0.2)
before = [metres(0), metres(0, "/v1/search")]
need(before[0] and before[0] > 3500, "node 0 has not followed the truck: %s" % before)
cluster.kill(0)
while cluster.now() < 530:
    after = [metres(1), metres(1, "/v1/search")]
    time.sleep(0.2)
verdict(
    abs(after[0] - before[0]) > 500,
    "metres from the yard in the list and in Search: %s on node 0, then %s on node 1" % (before, after),
)
