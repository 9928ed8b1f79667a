#!/usr/bin/env python3
"""After the clocks step back, an `admin set` erases the confirmed one before it, which set something else.

Promise: `admin set` changes the settings that it names (docs/definition.md, Changing the settings); slow clocks delete nothing (docs/guarantees.md).
Steps: just after a close, radius_m=80. All clocks step back 5 s. Then group_size=6. Up to five tries. With --control the clocks stay.
Expected: both hold. Got: the radius is 60 again.
"""

from suspects_kit import *

cluster = Cluster(28100, flags=["--memory", "1GiB"])
cluster.set_clocks(0)
cluster.boot(0, 1, 2)
Load(cluster)
time.sleep(12)
node = coordinator(cluster)
order = lambda **values: call(cluster, "POST", "/v1/admin", {"set": {"values": values}}, node)
for attempt in range(5):
    time.sleep((5000 - cluster.now()) % 10_000 / 1000 + 0.004)
    order(radius_m=80 + attempt)
    if not CONTROL:
        cluster.set_clocks(cluster.later_s - 5)
    time.sleep((0.6, 2.5)[attempt % 2])
    order(group_size=6 + attempt)
    changes = cluster.status()["charter"]["changes"]
    log([(it["from_slice"], it["settings"]["radius_m"], it["settings"]["group_size"]) for it in changes])
    if changes[-1]["settings"]["radius_m"] != 80 + attempt:
        verdict(True, "the confirmed radius is gone")
    time.sleep(8)
verdict(False, "both settings hold")
