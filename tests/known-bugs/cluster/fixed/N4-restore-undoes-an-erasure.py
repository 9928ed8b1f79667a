#!/usr/bin/env python3
"""Shows that an erasure outlasts a restore, and that a takeover deletes inherited objects (N4, F300).

One vehicle is erased after the backup, and the nodes then lose their journals, so only the store knows of it.
A second is erased on the restored cluster. With --no-store the nodes keep theirs instead.
"""

import os
import shutil
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from cluster_kit import Cluster, back_up, need, save_one, until, verdict
from store_kit import Store

has_store, flags = "--no-store" not in sys.argv, ["--no-routes", "--shards", "1"]
store = Store(int(os.environ.get("PORT", 3800)) + 30)
if has_store:
    os.environ.update(store.env)
    flags += ["--history-store", "s3://fleet/c", "--history-local", "2min"]
cluster = Cluster(3800, speed=40, flags=flags).boot(0, 1, 2)


def vehicles():
    code, text = cluster.cli("export", "--format", "csv")
    need(code == 0, "the export fails: " + text[-300:])
    return {name for name in ("first", "second", "third") if "\n%s," % name in text}


def objects():
    return {key for key in list(store.data) if key.split("/")[2] == "1"}


def erase(vehicle):
    need(cluster.cli("admin", "erase", vehicle)[0] == 0, "the erasure is refused")


for _ in range(30):
    for name in ("first", "second", "third"):
        save_one(cluster, name)
    time.sleep(1)
need(not has_store or until(30, objects), "nothing is in the store")
back_up(cluster, "nightly")
erase("first")
time.sleep(5)
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
for node in range(3 * has_store):
    shutil.rmtree(cluster.folder(node) + "/journal")
inherited = objects()
cluster.boot(0, 1, 2)
restored = vehicles()
erase("second")
code, said = cluster.cli("admin", "take-over", "--accept-loss", timeout=90)
need(code == 0, "the takeover is refused: " + said)
until(70, lambda: not inherited & objects())
found = (restored, vehicles(), inherited & objects(), cluster.status()["problems"])
verdict(found != ({"second", "third"}, {"third"}, set(), []), "after the restore, at the end, left over, problems: %s" % (found,))
