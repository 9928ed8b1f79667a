#!/usr/bin/env python3
"""Renaming a forbidden zone ends its `entry` and raises a second, if another zone takes the old name.

Two trucks stand in forbidden zones. For one, `gate-1` becomes `gate-0` and `gate-2` becomes `gate-1`. For the other,
`port` becomes `port-old` and a new `port` is drawn round it. Only the second still shows the bug.
With --control the old names are not used again.
"""

from guard_kit import *

cluster = Cluster(3800, speed=4, nodes=1)
draw = lambda name, *bounds: cluster.call("PUT", "/v1/zones/" + name, box(*bounds))
rename = lambda old, new: cluster.call("PATCH", "/v1/zones/" + old, {"name": new})
draw("gate-1", 1500, -500, 2500, 500)
draw("gate-2", 9000, -500, 9900, 500)
draw("port", 1500, 4500, 2500, 5500)
cluster.call("PUT", "/v1/plans/one", {"vehicles": ["one"], "forbidden_zones": ["gate-1", "gate-2"]})
cluster.call("PUT", "/v1/plans/two", {"vehicles": ["two"], "forbidden_zones": ["port"]})
cluster.play([Tracker(name, path((0, 0, y), (100, 2000, y))) for name, y in [("one", 0), ("two", 5000)]])
cluster.at(175)
need(len(starts(cluster.breaches())) == 2, "the entries are not raised")
for attempt in range(2):
    # Both steps must fall between two closes.
    cluster.at((cluster.now() - 5) // 10 * 10 + 16)
    if attempt == 0:
        rename("gate-1", "gate-0")
        rename("gate-2", "gate-9" if CONTROL else "gate-1")
    else:
        rename("port", "port-old")
        draw("harbour" if CONTROL else "port", 1200, 4000, 3000, 6000)
cluster.at(cluster.now() + 90)
cluster.all_saved()
found = cluster.breaches()
cluster.show(found)
verdict(len(found) != 2, f"{len(found)} events for two trucks that entered once and stayed")
