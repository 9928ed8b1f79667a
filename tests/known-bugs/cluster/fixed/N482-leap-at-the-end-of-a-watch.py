#!/usr/bin/env python3
"""A leap counts by the watch at the fix that confirms it, which for a slow tracker is a minute after it.

Promise (guard.md): a watch holds for the fixes from its own time, "and up to 10 s on either side".
Steps: two trackers with a fix a minute are 30 km off from 120 s on. At 147 s, `was` loses its watch and `will-be` gets one.
Expected: a `leap` for `was` alone. Got: one for `will-be` alone.

--control: the watches change at 267 s.
"""

from access_kit import *

cluster = Cluster(3500, nodes=1, speed=5, flags=["--shards", "1"]).boot()
cluster.ok("POST", "/v1/tags", [{"vehicle": "was", "watched": True}])
lon = lambda s: east(20 * s + (30_000 if s >= 120 else 0))
began = cluster.drive(lambda s: [("was", 50, lon(s)), ("will-be", 50.1, lon(s))], 400, step=60)
cluster.sleep_until(began + (267_000 if CONTROL else 147_000))
cluster.ok("POST", "/v1/tags", [{"vehicle": "was", "watched": False}, {"vehicle": "will-be", "watched": True}])
cluster.await_triage(began + 250_000)
events = cluster.feed(query="triage=true")[1]
need(not cluster.unsaved, "not every fix was saved")
told = {(it["vehicle"], it["reason"]) for it in events if it["type"] == "guard.started"}
verdict(told != {("was", "leap")}, "raised: %s" % sorted(told))
