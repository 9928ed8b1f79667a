#!/usr/bin/env python3
"""An endpoint that asks for standing groups never gets the start of one that began under a mute, and later gets its end.

Six trucks park together, and their group starts under a mute of theirs. The mute is ended, they stand for five more
minutes, and then part. With --control the mute ends before the group starts.
"""

from access_kit import *

cluster = Cluster(3500, nodes=1, speed=20).boot()
pager, trucks = Pager(cluster), [f"truck-{k}" for k in range(6)]
cluster.ok("PUT", "/v1/webhooks/yards", {"url": pager.url, "filter": {"kinds": ["stationary"]}})
mute = cluster.ok("POST", "/v1/mutes", {"vehicles": trucks, "duration_s": 86400})
start = cluster.drive(lambda s: [(it, 50 + k * max(0, s - 660) * 5e-5, 8 + k * 2e-4) for k, it in enumerate(trucks)], 960)
cluster.sleep_until(start + (30_000 if CONTROL else 360_000))
cluster.ok("DELETE", "/v1/mutes/" + mute["id"])
cluster.sleep_until(start + 960_000)
feed = [it["type"] for it in cluster.feed(query="kind=stationary")[1]]
need(feed == ["group.started", "group.ended"], f"the feed has {feed}")
told = [it["type"] for it in pager.taken.values()]
verdict("group.started" not in told, f"the feed has {feed}, and the endpoint got {told}")
