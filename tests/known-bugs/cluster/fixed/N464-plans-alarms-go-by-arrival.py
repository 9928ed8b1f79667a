#!/usr/bin/env python3
"""A tracker's delay decides whether a plan's own alarm is raised, if the plan is saved or deleted meanwhile.

Three trucks' doors open at 95 s. At 108 s one's plan with `door` is replaced by one without, the other's is deleted,
and the third gets such a plan. The rows are timely, and come 30 s late. With --control they come at once.
"""

from guard_kit import *

cluster = Cluster(3800, speed=5, nodes=1)
save = lambda name, *alarms: cluster.call("PUT", "/v1/plans/" + name, {"vehicles": [name], "alarms": alarms})
save("replaced", "door")
save("deleted", "door")
save("new")
names, delay = ["replaced", "deleted", "new"], 0 if CONTROL else 30
trackers = [Tracker(name, path((0, 0, 5000 * k), (400, 8000, 5000 * k)), delay=delay) for k, name in enumerate(names)]
doors = lambda: cluster.send([cluster.row(it.name, 95, degrees(*it.place(95)), "door") for it in trackers])
cluster.play(trackers)
cluster.at(95)
if CONTROL:
    doors()
cluster.at(108)
save("replaced")
cluster.call("DELETE", "/v1/plans/deleted")
save("new", "door")
cluster.at(125)
if not CONTROL:
    doors()
cluster.at(200)
cluster.all_saved()
found = starts(cluster.breaches(reason="alarm"))
cluster.show(found)
raised = sorted(it["vehicle"] for it in found)
verdict(raised != ["deleted", "replaced"], f"raised {raised}; the plans of that time name deleted and replaced")
