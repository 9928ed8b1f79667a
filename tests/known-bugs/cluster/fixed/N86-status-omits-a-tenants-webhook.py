#!/usr/bin/env python3
"""Status does not say that a tenant's webhook has stopped.

Steps: a tenant's receiver fails, and its trucks form a convoy. With --control the webhook is the service's.
Expected: status names it, as webhooks.md says of an endpoint that is over 6 slices behind. Got: nothing.
"""

from access_kit import *

cluster = Cluster(21400, nodes=1, speed=30).boot()
path = "/v1/webhooks" if CONTROL else "/v1/tenant-webhooks"
cluster.ok("PUT", path + "/acme", {"url": serve(cluster.port + 40, lambda *request: (500, None))})
cluster.drive(lambda s: [("acme::van-%d" % n, 50, east(15 * s + 20 * n)) for n in range(6)], 1500)
need(until(45, lambda: cluster.ok("GET", path)["webhooks"][0]["lag_slices"] > 20), "the webhook is not behind")
said = lambda: [it for key in ("problems", "warnings") for it in cluster.ok("GET", "/v1/status")[key]]
verdict(not until(3, lambda: "webhook" in str(said())), "status says %s" % said())
