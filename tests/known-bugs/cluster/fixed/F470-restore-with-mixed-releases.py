"""Restores a backup of release 0.4.0 on nodes of which some run that release, and some $CONVOY (F470).

    F470-restore-with-mixed-releases.py OLD_BINARY

A restore in which an old node takes part must give one whole cluster. An old node that comes too late
must be named with the cause, and join once it is upgraded. The ports start at $PORT.
"""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from cluster_kit import CONVOY, Cluster, back_up, log, save_one, until, verdict

OLD = sys.argv[1]
cluster = Cluster(3800, speed=5, flags=["--shards", "3"])


def start(binary, *nodes):
    cluster.binary = binary
    cluster.start(*nodes)
    cluster.binary = CONVOY


def restore():
    cluster.kill(0, 1, 2)
    cluster.restore("before", [0, 1, 2])


def require_whole(when):
    is_whole, text = cluster.whole(90)
    if not is_whole:
        verdict(True, f"{when}, the cluster is not whole: {text}")
    if not all(b"\nkept," in cluster.request(i, "GET", "/v1/export", timeout=60)[1] for i in range(3)):
        verdict(True, f"{when}, a node does not export the saved fix")
    log(f"{when}, the cluster is whole")


cluster.binary = OLD
cluster.boot(0, 1, 2)
save_one(cluster, "kept")
back_up(cluster, "before")

for old in ([0], [1], [2], [0, 1], [1, 2]):
    restore()
    # The old nodes are then between two rounds of asking when the new ones first hear them.
    start(OLD, *old)
    time.sleep(1)
    start(CONVOY, *(i for i in range(3) if i not in old))
    require_whole(f"with the old release on {old}")

restore()
start(CONVOY, 0, 1)
for i in (0, 1):
    until(30, lambda i=i: cluster.cli("admin", "trust-disk", "--accept-loss", nodes=[i])[0] == 0)
until(60, cluster.status)
start(OLD, 2)
if not until(30, lambda: "release 0.4.0 has restored it" in cluster.cli("status", nodes=[0])[1]):
    verdict(True, "status does not name the cause: " + cluster.cli("status", nodes=[0])[1][-600:])
cluster.kill(2)
start(CONVOY, 2)
require_whole("with the latecomer upgraded")
verdict(False, "every restore gave one cluster")
