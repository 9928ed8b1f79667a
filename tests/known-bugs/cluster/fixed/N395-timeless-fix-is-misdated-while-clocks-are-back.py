#!/usr/bin/env python3
"""While the clocks are back before a published close, a tracker's fix without a time is stored an hour in the past.

Promise (docs/guarantees.md): good positions get `retry` "while the clocks are before a published close". One with a time does.
One without is dated by those clocks, gets a final 200, and shows on the track an hour early. With --control the clocks stay.
"""

from cluster_kit import *

cluster = Cluster(3800, flags=["--no-routes", "--shards", "1"])
cluster.set_clocks(0)
cluster.boot(0, 1, 2)
save_one(cluster)
need(until(90, lambda: cluster.status()["published"] > cluster.charter["first_slice"]), "nothing is published")
cluster.set_clocks(0 if CONTROL else -3600)
time.sleep(4)
sent_s = time.time()
log("with its time:", *cluster.request(0, "GET", "/v1/osmand?id=dated&lat=50&lon=8&timestamp=%d" % sent_s))
log("without:", *cluster.request(0, "GET", "/v1/osmand?id=bare&lat=51&lon=8"))
cluster.set_clocks(0)
need(*cluster.whole(60))
code, body = cluster.request(0, "GET", "/v1/export?late=true&vehicle=bare", timeout=60)
need(code == 200, body)
off_s = [round(float(row.split(",")[1]) - sent_s) for row in body.decode().splitlines()[1:]]
verdict(any(abs(it) > 30 for it in off_s), f"the fix without a time is stored so many seconds off: {off_s}")
