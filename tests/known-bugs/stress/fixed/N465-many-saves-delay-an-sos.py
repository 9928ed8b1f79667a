#!/usr/bin/env python3
"""After many edits of a plan for a tag of 100,000, another truck's SOS takes seconds to reach the webhook.

The plan is saved 90 times with another `stop_s_max`, which is within its limits. Then five times it is saved once more,
and an SOS follows. With --control the saves change nothing.
"""

from guard_kit import *

cluster = Cluster(3500, speed=1, nodes=1)
cluster.call("POST", "/v1/tags", "vehicle,cargo\n" + "".join(f"v{it:06},copper\n" for it in range(100_000)))
cluster.watch("truck")
messages = cluster.hook()
save = lambda k: cluster.call("PUT", "/v1/plans/p", {"tag": "cargo:copper", "stop_s_max": 600 + (0 if CONTROL else k)})
cluster.play([Tracker("truck", path((0, 0, 0), (900, 9000, 0)))])
cluster.at(6)
for k in range(90):
    save(k)
delays = []
for k in range(5):
    # A second before a close.
    cluster.at(cluster.now() // 10 * 10 + 14)
    save(90 + k)
    began = time.time()
    cluster.send([cluster.row("truck", cluster.now(), degrees(10 * cluster.now(), 0), "sos")])
    while len(messages) <= k and time.time() < began + 30:
        time.sleep(0.02)
    delays.append(round(time.time() - began, 1))
verdict(sorted(delays)[2] > 2, f"the presses took {delays} s")
