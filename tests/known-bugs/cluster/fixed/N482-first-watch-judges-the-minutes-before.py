#!/usr/bin/env python3
"""A cluster's first watch raises a `leap` from long before it.

Promise (guard.md): a watch holds for the fixes from its own time, "and up to 10 s on either side".
Steps: nothing has needed triage yet. A truck leaps at 40 s, and is watched at 140 s.
Expected: nothing. Got: `leap`.

--control: another truck has been watched from the start.
"""

from access_kit import *

cluster = Cluster(3500, nodes=1, speed=5, flags=["--shards", "1"]).boot()
if CONTROL:
    cluster.ok("POST", "/v1/tags", [{"vehicle": "other", "watched": True}])
began = cluster.drive(lambda s: [("truck", 50, east(20 * s + (30_000 if s >= 40 else 0)))], 400)
cluster.sleep_until(began + 140_000)
cluster.ok("POST", "/v1/tags", [{"vehicle": "truck", "watched": True}])
cluster.await_triage(began + 150_000)
events = cluster.feed(query="triage=true")[1]
need(not cluster.unsaved, "not every fix was saved")
told = [it["explanation"] for it in events if it["type"] == "guard.started"]
verdict(bool(told), "raised: %s" % told)
