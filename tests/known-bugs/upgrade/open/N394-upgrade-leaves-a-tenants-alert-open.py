#!/usr/bin/env python3
"""A tenant's alert is never closed if its truck left the convoy on 0.6.0 ($CONVOY_060), and the convoy ends after the upgrade.

Promise (security.md): "An open alert is raised for the tenant when it joins, and closed when it leaves."
Steps: on 0.6.0, a tenant's truck drives in a convoy with five strangers, and leaves. Upgrade. The convoy ends.

--control: the upgrade comes before the truck leaves. --old: there is no upgrade.
"""

from restore_kit import *

need(os.environ.get("CONVOY_060"), "set $CONVOY_060")
cluster = Cluster(5800, 20, ["--no-routes", "--shards", "1"])
cluster.binary = os.environ["CONVOY_060"]
cluster.boot(0, 1, 2)
receiver = Receiver(cluster.port + 60)
call(cluster, "PUT", "/v1/tenant-webhooks/acme", {"url": receiver.url("acme")})
start, lats = cluster.now(), dict.fromkeys(["a", "b", "c", "d", "e", "acme::truck"], 50)
load = Load(
    cluster, lambda at: ["%s,%d,%f,%f" % (it, at, lats[it], 8 + (at - start) / 5e6 + n / 5e3) for n, it in enumerate(lats)]
)
told = lambda: [it["type"] for it in receiver.messages("acme") if it["type"] != "alert.ranked"]
need(until(40, lambda: "alert.raised" in told()), "no alert is raised")


def upgrade():
    if "--old" not in sys.argv:
        cluster.stop(0, 1, 2)
        cluster.binary = CONVOY
        cluster.boot(0, 1, 2)


def leave():
    lats["acme::truck"] += 0.003
    need(until(30, lambda: "group.changed" in told()), "the truck does not leave")


for step in (upgrade, leave) if CONTROL else (leave, upgrade):
    step()
    wait_s(cluster, 60)
load.finish()
need(until(30, lambda: any(it["type"] == "group.ended" for it in feed(cluster))), "the convoy does not end")
verdict(not until(15, lambda: "alert.closed" in told()), "the tenant's webhook has %s" % told())
