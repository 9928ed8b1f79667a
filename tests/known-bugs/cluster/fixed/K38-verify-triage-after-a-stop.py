#!/usr/bin/env python3
"""All nodes stop for 200 s while a watched truck drives. `verify --triage` then finds a silence that the cluster rightly did not.

With --control nothing stops.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from cluster_kit import *

cluster = Cluster(8700, speed=10, flags=["--shards", "3", "--no-routes"]).boot(0, 1, 2)
need(cluster.request(0, "POST", "/v1/tags", [{"vehicle": "truck", "watched": True}])[0] == 200, "the tag is not saved")
start_ms, cut_ms = cluster.now(), 1 << 62


def wait_until(seconds):
    until(90, lambda: cluster.now() >= start_ms + 1000 * seconds)


def rows_at(at):
    """The truck drives at 15 m/s, and keeps no fix for later."""
    return ["truck,%d,50,%.7f" % (at, 8 + (at - start_ms) * 0.015 / 71_500)] if cluster.procs and at < cut_ms else []


Load(cluster, rows_at)
wait_until(120)
if not CONTROL:
    cluster.stop(0, 1, 2)
    wait_until(320)
    cluster.boot(0, 1, 2)
wait_until((cluster.now() - start_ms) / 1000 + 200)
# The truck is muted, goes silent and is then no longer watched. The replay must know when each was.
need(cluster.request(0, "POST", "/v1/mutes", {"vehicles": ["truck"], "duration_s": 900})[0] == 200, "the mute is not saved")
cut_ms = cluster.now()
wait_until((cut_ms - start_ms) / 1000 + 160)
need(cluster.request(0, "POST", "/v1/tags", [{"vehicle": "truck", "watched": False}])[0] == 200, "the tag is not saved")
wait_until((cut_ms - start_ms) / 1000 + 200)
code, text = cluster.cli("verify")
need(code == 0, text)
code, text = cluster.cli("verify", "--triage")
need(code == 0 or "silen" in text, text)
verdict(code != 0, " ".join(text.split())[-600:])
