#!/usr/bin/env python3
"""After `start-empty control`, a webhook is paged for presses that ended long ago, and gets no new convoy meanwhile.

Six nodes have half an hour of history in a store that takes 0.2 s a request. The control log's three disks are lost. The
operator follows the runbook, and makes the webhook again. With --control two are lost, and the order is `trust-disk`.
"""

import re

from restore_kit import *

port = int(os.environ.get("PORT", 28000))
store, receiver = Store(port + 61), Receiver(port + 60)
os.environ.update(store.env)
flags = ["--silence-ms", "1000", "--founding-nodes", "6", "--shards", "2"]
cluster = Cluster(port, 30, [*flags, "--history-store", "s3://fleet/h", "--history-local", "2min"]).boot(*range(6))


def press(vehicle, at):
    call(cluster, "POST", "/v1/positions", [{"vehicle": vehicle, "time": at, "lat": 45, "lon": 8, "alarm": "sos"}])


Load(cluster)
for minute in range(20):
    press(f"truck-{minute}", cluster.now())
    wait_s(cluster, 60)
wait_s(cluster, 800)  # Every alert of a press has ended.
holders = [i for i in range(6) if cluster.address(i) in cluster.status()["replicas"][0]["wanted"]]
lost, usual = holders[:2] if CONTROL else holders, store.answer
store.answer = lambda *request: time.sleep(0.2) or usual(*request)
cluster.kill(*lost)
for i in lost:
    shutil.rmtree(cluster.folder(i))
os.environ["CONVOY_AUTO_INIT"] = "false"
cluster.start(*lost)
time.sleep(3)
kept = [i for i in range(6) if i not in lost]
if CONTROL:
    admin(cluster, "trust-disk", "--all", "--accept-loss", nodes=kept)
else:
    admin(cluster, "start-empty", "--accept-loss", "control", nodes=kept[:1])
    if logs := until(20, lambda: re.search("most disks of (.*) are lost", cluster.cli("status")[1])):
        admin(cluster, "start-empty", "--accept-loss", *logs[1].split(", "))
need(*cluster.whole(60))

call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
made = cluster.status()["published"]
time.sleep(20)
due = {it["id"] for it in feed(cluster, "&type=group.started", after=made + 1)}
need(due, "no convoy has started since")
press("new", cluster.now())
time.sleep(15)
got = receiver.messages("pager")
old = [it for it in got if it["type"] == "guard.started" and it["data"]["vehicle"] != "new"]
missed = due - {it["data"]["id"] for it in got}
has_sos = any(it["data"].get("vehicle") == "new" for it in got)
verdict(
    old or missed or not has_sos,
    f"a new webhook got {len(old)} old presses, lacks {len(missed)} of {len(due)} new convoys, and has the new SOS: {has_sos}",
)
