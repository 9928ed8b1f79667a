#!/usr/bin/env python3
"""A backlog that is published again over MQTT pages some of its old SOS a second time.

20 trucks report every 10 s for a minute, and each presses once. A gateway publishes that minute as one message, and
again three minutes later. With --control it posts the same body twice.
"""

from clients_kit import *

cluster, receiver, broker = Cluster(1, ["--no-routes", "--shards", "2", "--clock-speed", "10"]), Receiver(), Mosquitto()
receiver.hook(cluster, "pager")
broker.bridge("bridge", cluster, "--topic", "fleet/#")
start = int(time.time() * 1000) - 600_000
backlog = [
    {
        "vehicle": f"truck-{n}",
        "time": start + s * 1000,
        "lat": 50 + 1000 * n / 111_200,
        "lon": 8 + 10 * s / 71_500,
        "alarm": "sos" if s == n % 5 * 10 else "",
    }
    for s in range(0, 60, 10)
    for n in range(20)
]
counts = []
for wait_s in 18, 8:
    if CONTROL:
        api(cluster, "POST", "/v1/positions", backlog)
    else:
        broker.publish("fleet/gateway", [json.dumps(backlog)])
    time.sleep(wait_s)
    counts.append(len({id for _, id, it in list(receiver.got.get("pager", [])) if it["type"] == "guard.started"}))
need(counts[0] == 20, f"20 presses paged {counts[0]} times at first")
verdict(counts[1] > 20, f"20 presses paged 20 times, and {counts[1] - 20} more times when their backlog came again")
