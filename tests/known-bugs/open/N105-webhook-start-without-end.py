#!/usr/bin/env python3
"""A webhook that was told of a standing group's or a crowd's start is never told of its end.

Promise: webhooks.md, What is sent: "An endpoint that was told of an incident is also told of its end" (W6, W8).
Steps: endpoint `standing` has kinds [stationary], and `crowds` has [crowd]. Five trucks stand, drive off together, and part.
A standing crowd of 12 (--crowd-above 8) shrinks to 6, and then parts. No fault, mute or edit.
With --control both groups part where they stand, all at once.
"""

from clients_kit import *
import math

cluster, receiver = Cluster(flags=Cluster.QUICK + ["--crowd-above", "8", "--linger-slices", "1"]), Receiver()
receiver.hook(cluster, "standing", filter={"kinds": ["stationary"]})
receiver.hook(cluster, "crowds", filter={"kinds": ["crowd"]})
places = {f"a{i}": [0, 10 * i] for i in range(5)} | {f"c{i:02}": [20000, 5 * i] for i in range(12)}
moves = {}


def drive():
    while True:
        now = int(time.time())
        for name, (north, east) in list(moves.items()):
            places[name][0] += north
            places[name][1] += east
        api(
            cluster,
            "POST",
            "/v1/positions",
            [{"vehicle": name, "time": now, "lat": 50 + y / 111200, "lon": 8 + x / 71500} for name, (y, x) in places.items()],
        )
        time.sleep(max(0, now + 1.05 - time.time()))


def part(names):
    moves.update(
        {name: (40 * math.cos(6.283 * i / len(names)), 40 * math.sin(6.283 * i / len(names))) for i, name in enumerate(names)}
    )


background(drive)
trucks, crowd = list(places)[:5], list(places)[5:]
feed = lambda: api(cluster, "GET", "/v1/alerts")["events"]
need(until(60, lambda: receiver.data("standing") and receiver.data("crowds")), "no starts")
told = {name: receiver.data(name)[0]["id"] for name in ("standing", "crowds")}
has = lambda kind: set(told.values()) <= {it["id"] for it in feed() if it["type"] == kind and it.get("was") != it["kind"]}
if not CONTROL:
    moves.update({name: (0, 20) for name in trucks})
    part(crowd[6:])
    need(until(90, lambda: has("group.changed")), f"the kinds did not change: {feed()}")
part(trucks), part(crowd if CONTROL else crowd[:6])
need(until(90, lambda: has("group.ended")), f"the groups did not end: {feed()}")
last = feed()[-1]["slice"]
need(
    until(30, lambda: all(int(it["after"].split(".")[0]) > last + 2 for it in api(cluster, "GET", "/v1/webhooks")["webhooks"])),
    "the endpoints lag",
)
brief = lambda events: [(it["type"], it["id"], it["kind"]) for it in events]
log("feed", brief(feed()))
for name in told:
    log(name, brief(receiver.data(name)))
lacking = [
    name for name, id in told.items() if not any(it["type"] == "group.ended" and it["id"] == id for it in receiver.data(name))
]
verdict(lacking, f"endpoints that got a start, and have passed its end without getting it: {lacking}")
