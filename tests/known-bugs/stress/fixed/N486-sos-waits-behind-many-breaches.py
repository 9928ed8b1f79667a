#!/usr/bin/env python3
"""An SOS waits at a webhook until all of a slice's `dark` alerts have gone out, which are no longer bounded.

Promise (guard.md): an alarm "reaches the board and webhooks in about a second".
6,000 trucks with a limit of 60 s go dark together. Once 50 alerts have arrived, another truck sends an SOS.
The bug shows if over 3,000 more messages overtake it. With --control 100 trucks go dark.
"""

from guard_kit import *

cluster = Cluster(2100, speed=3, nodes=1)
names = ["a%04d" % it for it in range(100 if CONTROL else 6000)]
cluster.call("POST", "/v1/tags", [{"vehicle": it, "cargo": "steel"} for it in names])
cluster.call("PUT", "/v1/plans/steel", {"tag": "cargo:steel", "dark_s_max": 60})
cluster.watch("robbed")
got = cluster.hook()
cluster.play([Tracker("robbed", path((0, 0, -9000), (2000, 40000, -9000)))])
for t in (21, 31):
    cluster.at(t)
    cluster.send([cluster.row(name, t, degrees(it % 300 * 700, it // 300 * 700)) for it, name in enumerate(names)])
while len(got) < 50 and cluster.now() < 220:
    time.sleep(0.01)
need(len(got) >= 50, "no truck is raised")
sent, before = time.time(), len(got)
cluster.send([cluster.row("robbed", cluster.now(), degrees(20 * cluster.now(), -9000), "sos")])
while not (found := [n for n, it in enumerate(list(got)) if it["data"].get("reason") == "alarm"]):
    need(time.time() < sent + 60, "the SOS never comes")
    time.sleep(0.2)
cluster.all_saved()
verdict(found[0] - before > 3000, f"the SOS came after {got[found[0]]['at'] - sent:.1f} s, behind {found[0] - before} messages")
