#!/usr/bin/env python3
"""Through two MQTT bridges, an SOS without a time is taken for a copy of the one before it.

The second bridge gets the first press 1.5 s late, and so sees no pause before the next. Each is then briefly the slower one.
"""

from clients_kit import *

cluster, broker, receiver = Cluster(), Mosquitto(), Receiver()
receiver.hook(cluster, "pager")
first, second = (broker.bridge(it, cluster, "--topic", "fleet", "--client-id", it, "--spool", f"{DIR}/{it}") for it in "ab")
time.sleep(5)
for _ in range(2):
    broker.publish("fleet", [json.dumps({"vehicle": "truck", "time": round(time.time(), 3), "lat": 50, "lon": 9})])
    time.sleep(0.5)


def press(slower, lag_s):
    slower.send_signal(signal.SIGSTOP)
    broker.publish("fleet", [json.dumps({"vehicle": "truck", "alarm": "sos"})])
    time.sleep(lag_s)
    slower.send_signal(signal.SIGCONT)


press(second, 1.5)
time.sleep(2.8)
press(first, 0.5)
time.sleep(0.3)
press(second, 0.5)
pages = lambda: len({it[1] for it in receiver.got.get("pager", []) if it[2]["type"] == "guard.started"})
until(10, lambda: pages() >= 3)
time.sleep(2)
verdict(pages() != 3, f"3 presses gave {pages()} pages")
