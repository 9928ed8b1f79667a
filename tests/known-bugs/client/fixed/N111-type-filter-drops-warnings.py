#!/usr/bin/env python3
"""`alerts --type group.started --warnings` prints no warning, though a webhook with the same filter gets it.

Promise: api.md, Alerts: "`true` also gives the early warnings. Naming that type does the same". With --control that type is named.
"""

from clients_kit import *

cluster, receiver = (
    Cluster(flags="--slice-ms 2000 --duration-ms 12000 --warning-slices 2 --rejudge-slices 0 --lateness-ms 6000".split()),
    Receiver(),
)
receiver.hook(cluster, "pager", filter={"types": ["group.started"], "warnings": True})
for _ in range(60):
    now = int(time.time())
    api(
        cluster,
        "POST",
        "/v1/positions",
        [{"vehicle": f"t{i}", "time": now, "lat": 50, "lon": 8 + (i + 2 * (now - T0)) / 1e4} for i in range(5)],
    )
    time.sleep(1)
    if len(receiver.data("pager")) > 1:
        break
hooked = [it["type"] for it in receiver.data("pager")]
need("group.forming" in hooked, f"no warning: {hooked}")
printed = [
    json.loads(it)["type"]
    for it in cluster.cli("alerts", "--warnings", "--type", "group.started" + ",group.forming" * CONTROL).stdout.splitlines()
]
verdict("group.forming" not in printed, f"the feed gives {printed}; the webhook got {hooked}")
