#!/usr/bin/env python3
"""Webhooks that were told of a group still get no end, if its kind has changed: with `every_change`, and tenants'.

Promise (webhooks.md): "An endpoint that was told of an incident is also told of its end."
Steps: convoy `p` drives, parks, drives on and parts. Endpoint `standing` has kinds [stationary] and every_change.
Acme's convoy `q` drives, parks, and parts there. With --control, `p` ends while parked and `q` never parks.
"""

from access_kit import *

cluster = Cluster(26900, nodes=1, speed=40).boot()
got = {"/standing": [], "/acme": []}
url = serve(cluster.port + 40, lambda method, path, headers, body: (200, got[path].append(json.loads(body)["data"])))
cluster.ok("PUT", "/v1/webhooks/standing", {"url": url + "/standing", "filter": {"kinds": ["stationary"], "every_change": True}})
cluster.ok("PUT", "/v1/tenant-webhooks/acme", {"url": url + "/acme"})


def places_at(s):
    driven = {"p": min(s, 300) + (0 if CONTROL else max(0, s - 800)), "acme::q": s if CONTROL else min(s, 300)}
    return [(name + str(n), 50 + len(name) / 10, east(15 * it + 20 * n)) for name, it in driven.items() for n in range(6)]


start = cluster.drive(places_at, 1100)
cluster.sleep_until(start + 1_500_000)
need(not cluster.unsaved, "positions were refused")
need(sum(it["type"] == "group.ended" for it in cluster.feed()[1]) == 2, "the groups have not ended")
time.sleep(3)
lacking = []
for path, events in got.items():
    log(path, [(it["type"], it["id"], it["kind"]) for it in need(events, "no message")])
    lacking += [(path, id) for id in {it["id"] for it in events} - {it["id"] for it in events if it["type"] == "group.ended"}]
verdict(bool(lacking), "told of a group, but not of its end: %s" % lacking)
