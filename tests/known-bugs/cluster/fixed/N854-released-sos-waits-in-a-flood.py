#!/usr/bin/env python3
"""An SOS whose mute ends waits at a slow webhook behind another token's flood of presses.

One muted truck presses SOS. Another's muted SOS comes to light with an alarm that its mute does not name.
"""

from access_kit import *

cluster, told = Cluster(3500, nodes=1, speed=5).boot(), {}


def receive(method, path, headers, body):
    time.sleep(0.03)
    told.setdefault(json.loads(body)["data"].get("vehicle"), time.time())
    return 200, {}


cluster.ok("PUT", "/v1/webhooks/pager", {"url": serve(cluster.port + 40, receive)})
loud, quiet = cluster.token("loud", "ingest"), cluster.token("quiet", "ingest")
cluster.ok("POST", "/v1/tags", [{"vehicle": "jammed", "watched": True}])
mute = lambda name: cluster.ok("POST", "/v1/mutes", {"vehicles": [name], "alarms": ["sos"], "duration_s": 3600})
released, _ = mute("released"), mute("jammed")
need(not cluster.send([(it, cluster.now(), 40, 9, "sos") for it in ["released", "jammed"]], quiet), "a press was refused")
time.sleep(2)
need(not told, "the mutes hide nothing")
for step in range(8):
    cluster.send([(f"v{k}", cluster.now(), 50 + k / 100, 9 + step / 100, "sos") for k in range(700)], loud)
need(until(30, lambda: len(told) > 60), "the flood does not come")
cluster.send([("jammed", cluster.now(), 40, 9, "jamming")], quiet)
cluster.ok("DELETE", "/v1/mutes/%s" % released["id"])
began = time.time()
# The flood takes over two minutes to deliver, and a slice takes 2 s.
until(20, lambda: "released" in told and "jammed" in told)
waits = [round(told.get(it, float("inf")) - began, 1) for it in ["released", "jammed"]]
verdict(max(waits) > 20, f"they came after {waits} s")
