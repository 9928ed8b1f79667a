#!/usr/bin/env python3
"""A truck is watched, sends an SOS and is no longer watched, all between two closes. `verify --triage` then fails.

Promise: `verify --triage` passes on a cluster whose events are right.

--control: the watch stays.
"""

from suspects_kit import *

cluster = Cluster(28000, 2, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
receiver = Receiver(cluster)
call(cluster, "POST", "/v1/tags", [{"vehicle": "other", "watched": True}])
Load(cluster, lambda at: [row("other", at, 0, 0)])
need(pass_slices(cluster, 2), "no slice is published")
# A slice closes 45 s after its end, so halfway through another. A slow machine gets further tries.
for truck in ("truck%d" % it for it in range(5)):
    need(until(20, lambda: 5_500 < cluster.now() % 10_000 < 7_000, 0.02), "the clock stands")
    close_ms = cluster.now() // 10_000 * 10_000 + 15_000
    call(cluster, "POST", "/v1/tags", [{"vehicle": truck, "watched": True}])
    sos = "vehicle,time,lat,lon,alarm\n%s,%d,50,8,sos\n" % (truck, cluster.now())
    need(cluster.request(0, "POST", "/v1/positions", sos, "text/csv")[0] == 200, "the SOS is refused")
    need(until(20, lambda: truck in json.dumps(receiver.taken), 0.02), "the SOS is not told")
    call(cluster, "POST", "/v1/tags", [{"vehicle": truck, "watched": CONTROL}])
    if is_in_time := cluster.now() < close_ms - 1_000:
        break
need(is_in_time, "the watch always outlasted a close")
need(pass_slices(cluster, 3), "no slice is published")
code, text = cluster.cli("verify", "--triage", timeout=60)
need(code == 0 or ("triage differs" in text and truck in text), text)
verdict(code != 0, " ".join(text.split())[-600:])
