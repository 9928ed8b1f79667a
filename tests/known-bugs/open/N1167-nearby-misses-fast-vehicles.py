#!/usr/bin/env python3
"""`nearby` leaves out vehicles that drive right past the place, if they cover over about 2.1 km between two fixes.

Twenty vans pass 5 m from a place at 150 km/h. Each reports every 60 s, at its own phase. With --control they drive at 110 km/h.
"""

from access_kit import *

cluster = Cluster(3500, nodes=1).boot()
speed, passed_ms = (110 if CONTROL else 150) / 3.6, cluster.now() - 1_200_000
seconds = lambda van: [(step + van / 20) * 60 for step in range(-5, 6)]
rows = [(f"van-{van}", passed_ms + s * 1000, north(5), east(speed * s)) for van in range(20) for s in seconds(van)]
cluster.send(rows)
need(len(cluster.ok("GET", "/v1/export?late=true").splitlines()[1:]) == len(rows), "the positions are not in the export")
code, text = cluster.cli("nearby", "--at", "50,8", "--within-m", "100")
need(code == 0, text)
found = sum("van-" in line for line in text.splitlines())
verdict(found != 20, f"20 vans passed 5 m from the place at {speed * 3.6:.0f} km/h, and nearby lists {found}")
