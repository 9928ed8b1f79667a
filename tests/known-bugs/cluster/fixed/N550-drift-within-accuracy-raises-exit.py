#!/usr/bin/env python3
"""A parked truck raises `exit` for fixes that lie outside its yard, though their own accuracy reaches it.

Two trucks stand in a secure yard of 100 m. For 30 s their fixes lie 110 m from its middle. One states an accuracy
of 150 m, and the other of 6 m. `verify --triage` must agree. With --control the first does not drift.
"""

from guard_kit import *

cluster = Cluster(3900, speed=20, nodes=3)
cluster.call("PUT", "/v1/zones/yard", box(-50, -50, 50, 50))
cluster.call("PUT", "/v1/plans/night", {"vehicles": ["sharp", "vague"], "secure_zones": ["yard"]})
cluster.play([])
for second in range(60, 320, 10):
    cluster.at(second)
    text, drifts = "vehicle,time,lat,lon,accuracy\n", 150 <= second < 180
    for name, accuracy_m in ("sharp", 6), ("vague", 150):
        off_m = 110 if drifts and not (CONTROL and name == "vague") else second % 7
        text += "%s,%d,%.7f,%.7f,%d\n" % (name, cluster.ms(second), *degrees(off_m, 0), accuracy_m if drifts else 6)
    need(cluster.call("POST", "/v1/positions", text)["saved"] == 2, "a fix is not saved")
cluster.at(360)
need(len(starts(cluster.breaches("sharp", "exit"))) == 1, "accurate fixes outside the yard raise no exit")
code, said = cluster.cli("verify", "--triage")
count = len(starts(cluster.breaches("vague", "exit")))
verdict(count > 0 or code != 0, f"{count} exit alerts for fixes whose accuracy reaches the yard; verify: {said[-200:].strip()}")
