#!/usr/bin/env python3
"""A new webhook is never told of an open alarm whose state has lasted for over two hours, nor of its end.

A watched truck reports `powerCut` with every fix, and a van begins to only at the end. After 130 minutes an endpoint is added.
With --control it is added after 20 minutes.
"""

from access_kit import *

cluster = Cluster(3500, nodes=1, speed=100, flags=["--no-routes", "--shards", "2"], cores=2).boot()
pager, start, alarms = Pager(cluster), cluster.now(), {"truck": "powerCut", "van": ""}
cluster.ok("POST", "/v1/tags", "vehicle,watched\ntruck,true\nvan,true\n")


def drive():
    while not time.sleep(0.1):
        now = cluster.now()
        cluster.send([(id, now, north(5000 * at), east((now - start) / 100), it) for at, (id, it) in enumerate(alarms.items())])


background(drive)
cluster.sleep_until(start + (20 if CONTROL else 130) * 60_000)
alarms["van"] = "powerCut"
time.sleep(2)
feed = cluster.feed(query="triage=true")[1]
events = [(it["type"], it["vehicle"]) for it in feed if it.get("reason") == "alarm" and it["type"] != "alert.ranked"]
need(events == [("guard.started", "truck"), ("guard.started", "van")], f"the feed has not just two open alarms: {events}")
cluster.ok("PUT", "/v1/webhooks/pager", {"url": pager.url})
time.sleep(5)
alarms.update(truck="", van="")
need(until(20, lambda: "guard.ended" in pager.alarms("van")), "the van's alarm has not ended")
time.sleep(2)
told = {id: pager.alarms(id) for id in alarms}
need("guard.started" in told["van"], "the van's alarm was not sent")
verdict("guard.started" not in told["truck"], f"both alarms were open when the endpoint was added, and it got {told}")
