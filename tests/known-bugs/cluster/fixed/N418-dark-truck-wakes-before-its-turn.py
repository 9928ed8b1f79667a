#!/usr/bin/env python3
"""A truck that is dark when its plan begins gets no `dark` if it reports again before its turn to be looked for.

Its plan allows 60 s. It was last heard 140 s before the plan, and comes back 4 minutes into it. The plan's tag also
covers 700 trucks that have never reported. With --control it covers none of those.
"""

from guard_kit import *

cluster = Cluster(3900, speed=10, nodes=1)
names = ["a%04d" % it for it in range(0 if CONTROL else 700)] + ["truck"]
cluster.call("POST", "/v1/tags", [{"vehicle": it, "cargo": "copper"} for it in names])
road = lambda y: path((0, 0, y), (2000, 40000, y))
cluster.play([Tracker("truck", road(0), off=[(60, 440)]), Tracker("other", road(9000))])
cluster.at(200)
cluster.call("PUT", "/v1/plans/copper", {"tag": "cargo:copper", "dark_s_max": 60})
cluster.at(780)
cluster.all_saved()
found = cluster.breaches("truck", "dark")
cluster.show(found)
verdict(not found, f"{len(starts(found))} alerts for a gap of 380 s, of which 240 s were under a limit of 60 s")
