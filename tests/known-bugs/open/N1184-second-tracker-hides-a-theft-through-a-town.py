#!/usr/bin/env python3
"""Two trackers share an ID. One stays in the secure zone (a fix every 10 s). The stolen one (every 30 s) is driven
through a town at 50 km/h, with a turn every 600 m, for 12 minutes and 10 km. Nothing is raised.

With --control the thief drives straight on.
"""

from guard_kit import *

cluster = Cluster(3500, speed=25)
cluster.call("PUT", "/v1/zones/yard", box(-100, -100, 100, 100))
names = [f"truck-{k}" for k in range(4)]
cluster.call("PUT", "/v1/plans/night", {"vehicles": names, "secure_zones": ["yard"]})
trackers = []
for k, name in enumerate(names):
    sx, sy = [(1, 1), (1, -1), (-1, 1), (-1, -1)][k]
    corner = lambda i: (sx * 425 * i, sy * 425 * i) if CONTROL else (sx * 600 * ((i + 1) // 2), sy * 600 * (i // 2))
    thief = path(*[(60 + 43 * i, *corner(i)) for i in range(40)])
    trackers += [Tracker(name, lambda t: (0, 0), every=10, first=0.5), Tracker(name, thief, every=30, first=3 + 7 * k)]
cluster.play(trackers)
cluster.at(60 + 720 + 80)
cluster.all_saved()
events = starts(cluster.breaches())
cluster.show(events)
missed = set(names) - {it["vehicle"] for it in events}
verdict(bool(missed), f"{len(missed)} of {len(names)} stolen trucks raised nothing in 12 minutes")
