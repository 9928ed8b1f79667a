#!/usr/bin/env python3
"""After the upgrade, a never seen SOS in a backlog raises nothing if 0.6.0 has told a later one. With --control the new release is only restarted."""

from suspects_kit import *

cluster = Cluster(20100, speed=15, flags=["--memory", "1GiB"])
cluster.binary = CONVOY if CONTROL else os.environ["CONVOY_060"]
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
at = cluster.now()
sos("a", at, "50,8")
wait(3)
need(told("a"), "the SOS raises nothing")
cluster.stop(0, 1, 2)
cluster.binary = CONVOY
cluster.boot(0, 1, 2)
wait(3)
sos("a", at - 3_600_000, "50.5,8")
wait(6)
count = len({it["webhook_id"] for it in told("a")})
verdict(count < 2, f"two SOS were told {count} times")
