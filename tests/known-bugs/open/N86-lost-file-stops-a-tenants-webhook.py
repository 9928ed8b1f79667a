#!/usr/bin/env python3
"""A tenant's webhook stops for good at a lost file of assessments, and status does not say so.

Promise (CHANGELOG 0.6.0): "A webhook gets past lost files of groups or assessments, and counts what it has missed in
`lost_slices`." docs/runbook.md: only a file of alerts needs a new cursor, and "everything else goes on".
Steps: two receivers are down, the service's and a tenant's. Every copy loses one file of assessments. Both return.
Expected: both webhooks catch up. Got: only the service's does.

--control loses no file. With --groups the file is one of groups.
"""

import glob

from restore_kit import *

kind = "groups" if "--groups" in sys.argv else "ledger-assessments"
cluster = Cluster(16800, 20, ["--no-routes", "--shards", "1"]).secure().boot(0, 1, 2)
receiver = Receiver(cluster.port + 40)
call(cluster, "PUT", "/v1/webhooks/own", {"url": receiver.url("own")})
call(cluster, "PUT", "/v1/tenant-webhooks/acme", {"url": receiver.url("acme")})
receiver.dead |= {"own", "acme"}
Load(cluster, lambda at: ["acme::" + it for it in convoy_rows(at)])
wait_s(cluster, 900)
names = {os.path.basename(it) for it in glob.glob("%s/data/history/0/%s-*" % (cluster.folder(0), kind))}
slice_of = lambda name: int(name.split(".")[0].split("-")[-1])
need(len(names) > 1, "too few files")
reached = int(cluster.get("/v1/tenant-webhooks")["webhooks"][0]["after"].split(".")[0])
name = max((it for it in names if kind != "groups" or slice_of(it) <= reached), key=slice_of)
cluster.stop(0, 1, 2)
for path in [] if CONTROL else glob.glob("%s/node-*/data/history/0/%s" % (cluster.dir, name)):
    os.remove(path)
cluster.boot(0, 1, 2)
receiver.dead.clear()
hook = lambda path: {k: v for k, v in cluster.get(path)["webhooks"][0].items() if k in ("lag_slices", "problem", "lost_slices")}
need(until(30, lambda: hook("/v1/webhooks")["lag_slices"] < 10), "the service's own webhook does not catch up")
has_caught_up = until(40, lambda: hook("/v1/tenant-webhooks")["lag_slices"] < 10)
log("the service's:", hook("/v1/webhooks"), "; problems in status:", cluster.status()["problems"])
verdict(not has_caught_up, "the tenant's: %s" % hook("/v1/tenant-webhooks"))
