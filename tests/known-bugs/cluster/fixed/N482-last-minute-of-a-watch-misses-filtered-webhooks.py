#!/usr/bin/env python3
"""A breach in the last minute of a watch is not sent to a webhook that filters by `watched`.

Promise (guard.md): a watch holds for the fixes from its own time.
Steps: a watched truck enters a zone of risk at 100 s, and loses its watch at 137 s.
Expected: `guard.started` at a webhook with `"tags": ["watched"]`. Got: it only at one without a filter.

--control: it loses its watch at 200 s.
"""

from access_kit import *

cluster, got = Cluster(3500, nodes=1, speed=5, flags=["--shards", "1"]).boot(), {"/all": [], "/watched": []}


def receive(method, path, headers, body):
    message = json.loads(body)
    if message["type"] == "guard.started":
        got[path].append(message["data"]["reason"])
    return 200, {}


url = serve(cluster.port + 40, receive)
cluster.ok("PUT", "/v1/webhooks/all", {"url": url + "/all"})
cluster.ok("PUT", "/v1/webhooks/watched", {"url": url + "/watched", "filter": {"tags": ["watched"]}})
corners = [(2000, 49.9), (9000, 49.9), (9000, 50.2), (2000, 50.2), (2000, 49.9)]
cluster.ok("PUT", "/v1/zones/bad", {"type": "Polygon", "coordinates": [[[east(x), lat] for x, lat in corners]]})
cluster.ok("PUT", "/v1/priorities", {"risk_zones": ["bad"]})
cluster.ok("POST", "/v1/tags", [{"vehicle": "truck", "watched": True}])
began = cluster.drive(lambda s: [("truck", 50, east(20 * s))], 400)
cluster.sleep_until(began + (200_000 if CONTROL else 137_000))
cluster.ok("POST", "/v1/tags", [{"vehicle": "truck", "watched": False}])
cluster.await_triage(began + 170_000)
need(not cluster.unsaved, "not every fix was saved")
verdict(not until(10, lambda: got["/watched"]), "sent: %s" % got)
