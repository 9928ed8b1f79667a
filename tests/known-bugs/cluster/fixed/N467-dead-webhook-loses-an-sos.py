#!/usr/bin/env python3
"""A webhook that was down for a while never gets an SOS which its live twin got, if the slice's close finds things changed.

Both filter by the zone `port`. Between two closes, one truck presses SOS in the port and again outside it; another
presses in the port, and is muted afterwards. With --control neither endpoint is down.
"""

from guard_kit import *

cluster = Cluster(3500, speed=1, nodes=1)
names = ["first", "leaver", "muted"]
cluster.watch(*names)
cluster.call("PUT", "/v1/zones/port", box(-100, -1000, 400, 1000))
live, dead = (cluster.hook(it, filter={"zones": ["port"]}) for it in ("live", "dead"))
cluster.dead_hooks.update([] if CONTROL else ["dead"])
places = {"first": path((0, 0, 500)), "leaver": path((0, 0, 0), (100, 2000, 0)), "muted": path((0, 0, -500))}
cluster.play([Tracker(*it) for it in places.items()])
sos = lambda name, t: cluster.send([cluster.row(name, t, degrees(*places[name](t)), "sos")])
told = lambda messages: sorted({it["data"]["vehicle"] for it in messages if it["type"] == "guard.started"})
cluster.at(7)
sos("first", 7)
cluster.at(16)
sos("leaver", 16)
sos("muted", 16)
cluster.at(22)
sos("leaver", 22)
cluster.call("POST", "/v1/mutes", {"vehicles": ["muted"], "duration_s": 3600, "note": "seen"})
need(cluster.now() < 25 and told(live) == names, "the machine is too slow")
cluster.at(40)
cluster.dead_hooks.clear()
goal = cluster.call("GET", "/v1/status")["published"]
is_behind = lambda: any(int(it["after"].split(".")[0]) < goal for it in cluster.call("GET", "/v1/webhooks")["webhooks"])
while is_behind():
    need(cluster.now() < 160, "the endpoint does not catch up")
    time.sleep(0.5)
verdict(told(dead) != names, f"the live endpoint was told of {told(live)}, and the other of {told(dead)}")
