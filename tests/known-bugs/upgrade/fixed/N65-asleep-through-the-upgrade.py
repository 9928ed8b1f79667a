#!/usr/bin/env python3
"""A truck that fell silent under an earlier release, and gets its plan after the upgrade, must raise `exit`.

It sleeps in its yard for 20 minutes. Another has driven out of the yard before its own sleep, and a third drives all along.
"""

import guard_kit
from guard_kit import *

guard_kit.CONVOY = os.environ["CONVOY_060"]
cluster = Cluster(3900, speed=30, nodes=3)
stolen = path((0, 0, 0), (1500, 0, 0), (2500, 10000, 0))
gone = path((0, 0, 0), (100, 0, 0), (200, 900, 0), (1500, 900, 0), (2500, 10000, 0))
cluster.play(
    [
        Tracker("stolen", stolen, off=[(200, 1540)]),
        Tracker("gone", gone, off=[(300, 1540)]),
        Tracker("driving", path((0, 0, 0), (100, 0, 0), (3000, 0, 40000)), every=30),
    ]
)
cluster.at(900)
cluster.kill(*cluster.nodes, how=signal.SIGTERM)
guard_kit.CONVOY = CONVOY
cluster.start(*cluster.nodes)
cluster.at(1480)
cluster.call("PUT", "/v1/zones/yard", box(-200, -200, 200, 200))
cluster.call("PUT", "/v1/plans/night", {"vehicles": ["stolen", "gone", "driving"], "secure_zones": ["yard"]})
cluster.at(1750)
counts = [len(starts(cluster.breaches(it, "exit"))) for it in ("stolen", "gone", "driving")]
verdict(counts != [1, 0, 0], f"exits of the stolen truck, the one that had gone, and the driving one: {counts}")
