#!/usr/bin/env python3
"""Two MQTT bridges hide an SOS without a time or double a live one (N672), or a lone one's backlog does (N671).

Each vehicle has one story. The second bridge joins late, is killed, and is away for 12 s. Then the first is left alone.
A bridge that may have missed one of a vehicle's presses may page for it again (N572).
"""

import collections

from clients_kit import *

cluster, broker, receiver, presses = Cluster(), Mosquitto(), Receiver(), collections.Counter()
receiver.hook(cluster, "pager", parallel=8)


def start(name):
    open(f"{DIR}/{name}.log", "w").close()
    return broker.bridge(name, cluster, "--topic", "fleet", "--client-id", name, "--spool", f"{DIR}/spool-{name}")


def report(vehicle, wrong_s=0):
    broker.publish("fleet", [json.dumps({"vehicle": vehicle, "time": round(time.time() + wrong_s, 3), "lat": 50, "lon": 9})])


def press(*vehicles):
    presses.update(vehicles)
    broker.publish("fleet", [json.dumps({"vehicle": it, "alarm": "sos"}) for it in vehicles])


def stop(bridge):
    time.sleep(1)
    bridge.kill()
    bridge.wait()


first = start("first")
time.sleep(3)
report("before-the-second")
second = start("second")
time.sleep(5)
press("before-the-second", "never-timed", "never-timed")
for _ in range(2):
    for name, wrong_s in [("before-the-kill", 0), ("before-the-absence", 0), ("fast", 5), ("slow", -3600)]:
        report(name, wrong_s)
report("live")
press("live", "live")
stop(second)
second = start("second")
time.sleep(5)
report("since-the-kill")
press("before-the-kill", "since-the-kill")
stop(second)
for _ in range(2):
    press("before-the-absence", "fast", "slow")
    time.sleep(6)
second = start("second")
time.sleep(4)
stop(second)

for turn in range(3):
    stop(first)
    for _ in range(2):
        press(*(f"backlog-{turn}-{k}" for k in range(300)))
    first = start("first")
    time.sleep(3)


def pages():
    started = {it[1]: it[2]["data"]["vehicle"] for it in receiver.got.get("pager", []) if it[2]["type"] == "guard.started"}
    return collections.Counter(started.values())


until(30, lambda: pages() >= presses)
time.sleep(2)
told = pages()
copies = lambda it: 1 if it.startswith(("backlog", "live", "since")) else 2
wrong = {it: f"{told[it]} for {count}" for it, count in presses.items() if not count <= told[it] <= copies(it) * count}
verdict(wrong, f"{len(wrong)} of {len(presses)} vehicles have the wrong count of pages: {list(wrong.items())[:8]}")
