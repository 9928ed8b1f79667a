#!/usr/bin/env python3
"""A Kafka bridge that passes a lost file of alerts also leaves out the SOS alerts of those slices, which are not lost.

Twenty trucks send an SOS, 20 s apart. One file of alerts is lost on every copy, and then a bridge starts.
With --control no file is lost.
"""

import glob

import connectors_kit as connectors
from restore_kit import *


def press():
    for n in range(20):
        cluster.request(0, "GET", f"/v1/osmand?id=s{n}&lat=51&lon={n}&alarm=sos&timestamp={cluster.now() // 1000}")
        time.sleep(1)


def lose_file():
    cluster.request(0, "POST", "/v1/tags", [{"vehicle": f"s{n}", "watched": True} for n in range(20)])
    background(press)
    Load(cluster, lambda at: convoy_rows(at, 3))
    starts = until(60, lambda: feed(cluster, ""), 1)
    need(starts, "no convoy")
    wait_s(cluster, 500)
    if CONTROL:
        return
    files = glob.glob(cluster.dir + "/node-*/data/group-0-*/alerts-*")
    first = lambda path: int(os.path.basename(path).split("-")[1].split(".")[0])
    need(files, "no files of alerts")
    wanted = max(first(it) for it in files if first(it) <= starts[0]["slice"])
    for path in files:
        if first(path) == wanted:
            os.remove(path)
    for node in (0, 1, 2):
        cluster.stop(node)
        cluster.start(node)
        need(*cluster.whole(60))
    read = lambda: cluster.request(0, "GET", "/v1/alerts?limit=1&after=%d" % (starts[0]["slice"] - 1))
    # About one cluster in four still serves those events, so another takes its place.
    if not until(10, lambda: read()[0] == 409):
        need(sys.argv.count("--again") < 7, "the file does not count as lost")
        cluster.close()
        os.execv(sys.executable, [sys.executable, *sys.argv, "--again"])


def scene():
    lose_file()
    kafka = connectors.Kafka({"alerts": 1})
    flags = ["--broker", "kafka://" + kafka.bootstrap, "--group", "convoy", "--url", cluster.urls()]
    bridge = connectors.spawn("bridge", CONVOY, "bridge", *flags, "--alerts-topic", "alerts")
    witness = connectors.Witness(kafka, "alerts")
    goal = cluster.status()["published"]
    need(until(30, lambda: kafka.committed("convoy.alerts", "alerts")[0] >= goal), f"the bridge is stuck: {bridge.poll()}")
    time.sleep(3)
    told = {it["id"] for it, _ in witness.seen if it["type"] == "guard.started"}
    raised = {it["id"] for it in cluster.get("/v1/incidents?limit=200")["incidents"] if it["id"].startswith("alarm-")}
    need(raised, "no alarm is raised")
    verdict(raised - told, f"the topic lacks {len(raised - told)} of the board's {len(raised)} alarms")


cluster = Cluster(3800, 20, ["--no-routes", "--shards", "1"])
try:
    cluster.boot(0, 1, 2)
    scene()
except SystemExit as end:
    cluster.close()
    connectors.finish(end.code)
