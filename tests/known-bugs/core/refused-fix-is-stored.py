#!/usr/bin/env python3
"""A fix that was refused for good (`invalid`: over 30 s ahead) is stored by a late copy of a call.

The link from node 0 to node 1 delays all bytes by 10 s, in order. Trackers whose clocks are 36 s fast send
through node 0, and send again what gets `retry`. With --control the link is left alone.
With --other-node they repeat through node 2, which shows it on 0.4.0 too.
"""

from fixes_kit import *

c = Cluster(3400, proxies=True)
time.sleep(8)
now = c.now()
post = lambda rows, node=0: c.raw(
    node,
    "POST",
    "/v1/positions",
    "vehicle,time,lat,lon\n" + "".join("%s,%d,%.7f,%.7f\n" % r for r in rows),
    {"Content-Type": "text/csv"},
)
for turn in range(3):
    post([("warm%d" % k, now + turn, 50 + k / 100, 8) for k in range(200)])
log("leaders", [c.index(it["leader"]) for it in c.status()["replicas"]])
if "--control" not in sys.argv:
    c.link(0, 1, 10000)
rows, refused = [("fast%d" % k, c.now() + 36000, 51 + k / 100, 8) for k in range(100)], set()
for turn in range(40):
    status, data, _ = post(rows, 2 if turn and "--other-node" in sys.argv else 0)
    if status == 200:
        answer = json.loads(data)["refused"]
        refused |= {rows[it["index"]][0] for it in answer if it["status"] == "invalid"}
        rows = [rows[it["index"]] for it in answer if it["status"] == "retry"]
    log("answer", status, "invalid so far", len(refused), "to retry", len(rows))
    if not rows:
        break
if not refused:
    give_up("nothing was refused")
time.sleep(12)
c.link(0, 1, 0)
time.sleep(2)
status, data, _ = c.raw(2, "GET", "/v1/export?format=csv", timeout=30)
if status != 200:
    give_up("no export")
stored = refused & {line.split(",")[0] for line in data.decode().splitlines()}
log(len(stored), "of the", len(refused), "fixes that were answered `invalid` are in the export")
sys.exit(int(bool(stored)))
