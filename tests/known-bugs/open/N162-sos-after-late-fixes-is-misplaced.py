#!/usr/bin/env python3
"""An SOS without GPS ignores kept late fixes: it is told at (0, 0), or at an older place. With --control the fixes are timely."""

from suspects_kit import *

cluster = Cluster(20100, speed=30, flags=["--memory", "1GiB"])
cluster.boot(0, 1, 2)
receiver = Receiver(cluster)
call(cluster, "POST", "/v1/tags", [{"vehicle": it, "watched": True} for it in "abcdef"])
wait = lambda count: need(pass_slices(cluster, count), "no slice is published")
told = lambda vehicle, kind="guard.started": [
    it for it in receiver.taken if it["type"] == kind and it.get("reason") == "alarm" and it["vehicle"] == vehicle
]


def sos(vehicle, at, place="0,0"):
    send = lambda: cluster.request(
        cluster.live()[0], "POST", "/v1/positions", f"vehicle,time,lat,lon,alarm\n{vehicle},{at},{place},sos\n", "text/csv"
    )
    log(vehicle, until(20, lambda: (it := send())[0] not in (0, 429, 503) and b'"status":"retry"' not in it[1] and it))


wait(7)
save_one(cluster, "b")
wait(20)
for it in "ab":
    log(cluster.post(0, [f"{it},{cluster.now() - (0 if CONTROL else 70_000)},50.03,8"]))
    sos(it, cluster.now() + 1)
need(until(15, lambda: told("a") and told("b")), "the SOS raises nothing")
wait(3)
lats = [told(it)[-1]["lat"] for it in "ab"]
verdict(lats != [50.03] * 2, f"both were last at latitude 50.03, and are told at {lats}")
