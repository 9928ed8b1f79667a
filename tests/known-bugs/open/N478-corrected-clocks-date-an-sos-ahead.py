#!/usr/bin/env python3
"""Once fast clocks have been put right, an SOS without a time is stored an hour in the future.

Promise (docs/history.md): a row without a time "gets the time of its arrival".
The cluster is founded on clocks that are an hour fast, and no kernel vouches for the correction. With --control they are right throughout.
"""

from cluster_kit import *

cluster = Cluster(3800, flags=["--no-routes", "--shards", "1"])
cluster.set_clocks(0 if CONTROL else 3600)
cluster.boot(0, 1, 2)
save_one(cluster)
need(until(90, lambda: cluster.status()["published"] > cluster.charter["first_slice"]), "nothing is published")
cluster.set_clocks(0)
time.sleep(4)
log("status:", *cluster.cli("status"))
sent_s = time.time()
log(*cluster.request(0, "GET", "/v1/osmand?id=bare&lat=51&lon=8&alarm=sos"))
code, body = cluster.request(0, "GET", "/v1/export?late=true&vehicle=bare", timeout=60)
off_s = [round(float(row.split(",")[1]) - sent_s) for row in body.decode().splitlines()[1:]]
need(code == 200 and off_s, body)
verdict(any(abs(it) > 30 for it in off_s), f"the SOS without a time is stored so many seconds off: {off_s}")
