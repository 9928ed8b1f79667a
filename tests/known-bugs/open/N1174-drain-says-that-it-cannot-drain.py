#!/usr/bin/env python3
"""An ordinary drain of a fourth machine is reported as impossible, and then succeeds.

Grow three nodes to four, and give `drain` and `status --wait`, up to ten times. With --control there is no drain.
"""

from restore_kit import *

cluster = Cluster(28000).boot(0, 1, 2)
cluster.start(3)
fourth = cluster.address(3)
holds = lambda: any(fourth in it["wanted"] for it in cluster.status()["replicas"])
for _ in range(1 if CONTROL else 10):
    need(until(30, holds) and cluster.whole(30)[0], "the fourth node gets no copies")
    if not CONTROL:
        admin(cluster, "drain", fourth)
    code, said = cluster.cli("status", "--wait", "30")
    need(code == 0 and (CONTROL or not holds()), "the drain does not end")
    false = [line for line in said.splitlines() if "cannot drain" in line]
    if CONTROL or false:
        break
    admin(cluster, "undrain", fourth)
verdict(false, f"before the drain ended, status said {false}")
