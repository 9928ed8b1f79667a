#!/usr/bin/env python3
"""A tenant's group still starts twice under one ID, if its truck left and came back before triage began.

Promise: `Once`. Steps: the service's token sends acme::truck-1, which leaves a convoy and returns. Acme has a token from the
start, but first uses it ten minutes later. With --control it calls /v1/whoami at the start.
"""

from access_kit import *

cluster = Cluster(26300, nodes=1, speed=40).boot()
acme = cluster.tenant("acme")
if CONTROL:
    cluster.ok("GET", "/v1/whoami", token=acme)


def places_at(s):
    rows = [("van-%d" % n, 50, east(15 * s + 20 * n)) for n in range(6)]
    return rows + [("acme::truck-1", 50 + 5 * max(0, min(s - 300, 480 - s)) / 111_200, east(15 * s - 20))]


start = cluster.drive(places_at, 1600)
cluster.sleep_until(start + 1_200_000)
need(not cluster.unsaved, "positions were refused")
feed = [(it["type"], it["id"]) for it in cluster.feed(acme)[1]]
need(len(feed) >= 3, feed)
starts = [it for it in feed if it[0] == "group.started"]
verdict(len(starts) > len(set(starts)), str(feed))
