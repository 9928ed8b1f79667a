#!/usr/bin/env python3
"""A replay marks an SOS without GPS on a fix that came minutes later, far away. With --control a fix precedes the SOS within the replay."""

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
save_one(cluster, "a")
wait(2 if CONTROL else 100)
at = cluster.now()
sos("a", at)
wait(18)
log(cluster.post(0, [f"a,{cluster.now()},50.04,8"]))
wait(7)
need(told("a"), "the SOS raises nothing")
replay = call(cluster, "GET", "/v1/incidents/%s/tracks" % told("a")[0]["id"])
marks = [(mark["time_ms"] - at) // 1000 for it in replay["features"] for mark in it["properties"].get("alarms", [])]
verdict(any(it > 60 for it in marks), f"the SOS is marked so many seconds after it was sent: {marks}")
