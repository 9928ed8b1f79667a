#!/usr/bin/env python3
"""At a slow webhook, an SOS waits behind another token's flood of them.

One token sends 10,000 presses through three nodes. Meanwhile another sends 20, to the service's endpoint
and to their tenant's. With --control there is no flood.
"""

from access_kit import *

cluster, told = Cluster(3500).boot(), {}


def receive(method, path, headers, body):
    time.sleep(0.03)
    told.setdefault((path, json.loads(body)["data"].get("vehicle", "").split("::")[-1]), time.time())
    return 200, {}


serve(cluster.port + 40, receive)
url = "http://127.0.0.1:%d" % (cluster.port + 40)
loud, quiet = cluster.token("loud", "ingest"), cluster.token("quiet", "ingest", tenant="acme")
cluster.ok("PUT", "/v1/webhooks/pager", {"url": url + "/own"})
cluster.ok("PUT", "/v1/tenant-webhooks/acme", {"url": url + "/tenant"})
time.sleep(3)


def flood():
    for step in range(0 if CONTROL else 20):
        cluster.send([(f"v{k}", cluster.now(), 50 + k / 100, 9 + step / 100, "sos") for k in range(500)], loud)
        time.sleep(0.5)


background(flood)
saved = {}
for name in (f"quiet{k}" for k in range(20)):
    time.sleep(0.7)
    need(not cluster.send([(name, cluster.now(), 40, 9, "sos")], quiet), "a press was refused")
    saved[name] = time.time()
time.sleep(2)
waits = sorted(told.get((path, name), float("inf")) - at for name, at in saved.items() for path in ["/own", "/tenant"])
verdict(waits[-1] > 2, f"the other token's presses waited {waits[20]:.2f} s at the median, and up to {waits[-1]:.2f} s")
