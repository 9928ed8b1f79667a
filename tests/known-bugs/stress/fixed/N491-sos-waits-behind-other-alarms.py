#!/usr/bin/env python3
"""At a webhook, an SOS waits behind a flood of other alarms.

20,000 watched trucks report `jamming`. Then another truck presses SOS. With --control they report nothing.
"""

from guard_kit import *

cluster = Cluster(3500, speed=1, nodes=1)
names = [f"v{it}" for it in range(20_000)]
cluster.call("POST", "/v1/tags", "vehicle,watched\n" + "".join(f"{it},true\n" for it in names))
messages = cluster.hook()
cluster.t0_ms = int(cluster.now_ms())
alarm = "" if CONTROL else "jamming"
place = lambda k: degrees(k % 300 * 900, k // 300 * 900)
for first in range(0, len(names), 5_000):
    cluster.send([cluster.row(names[k], cluster.now(), place(k), alarm) for k in range(first, first + 5_000)])
time.sleep(1)
cluster.send([cluster.row("truck", cluster.now(), degrees(-9000, 0), "sos")])
time.sleep(2)
is_told = any(it["data"].get("vehicle") == "truck" for it in list(messages))
verdict(not is_told, f"after 2 s and {len(messages)} messages, the SOS is told: {is_told}")
