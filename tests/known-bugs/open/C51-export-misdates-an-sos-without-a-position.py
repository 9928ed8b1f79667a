#!/usr/bin/env python3
"""An incident's CSV gives an SOS without a position the time of the last fix, and not that of the press.

A truck reports for a minute, and presses eight minutes later. With --control that row has a position.
"""

from guard_kit import *

cluster = Cluster(3500, speed=40, nodes=1)
cluster.play([Tracker("truck", path((0, 0, 0), (60, 600, 0)), off=[(60, math.inf)])])
cluster.at(540)
pressed = cluster.now()
cluster.send([cluster.row("truck", pressed, degrees(600, 0) if CONTROL else (0, 0), "sos")])
cluster.at(640)
alerts = starts(cluster.breaches("truck", "alarm"))
need(alerts, "the press raised nothing")
code, text = cluster.request(0, "GET", f"/v1/incidents/{alerts[0]['id']}/tracks?format=csv")
need(code == 200, f"{code} {text}")
times = [cluster.second(it.split(",")[2]) for it in text.decode().splitlines() if ",fix," in it and ",sos," in it]
need(times, "the export has no SOS")
verdict(abs(times[0] - pressed) > 1, f"the press was at {pressed:.0f} s, and the export has it at {times[0]:.0f} s")
