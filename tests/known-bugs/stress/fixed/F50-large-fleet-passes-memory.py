#!/usr/bin/env python3
"""A fleet that is too large for `memory` takes every node far past that limit.

Three equal nodes have `--cores 2 --memory 2GiB`, and are offered 6.5 million vehicles, well under
their limit of 2.5 million a core. They reach `memory` and refuse further fixes, as they should. But
most of what those vehicles cost falls due 55 s later, when their first slices close, and nothing
reserves it. With --control the fleet is 2 million, which fits.

Promised: memory is bounded whatever clients send (`Memory`), at 256 MiB over `memory`.
Exits with 1 if a node's peak is over 2,304 MiB. It takes 140 s, about five cores and 10 GB.
"""

import sys, time
from stress_kit import CONTROL, Cluster, Feed, Probe, give_up, log

LIMIT_MIB, SLACK_MIB, FLEET = 2048, 256, 2_000_000 if CONTROL else 6_500_000
cluster = Cluster(31200, flags=["--memory", "2GiB"])
cluster.spawn("sim", "sim", "--preset", "peak", "--vehicles", str(FLEET))
probe, feed = Probe(cluster), Feed(cluster)
peaks = lambda: [cluster.memory_mib(i, "VmHWM") for i in range(3)]
for _ in range(14):
    time.sleep(10)
    log("peaks of %s MiB; longest wait of ingest %.1f s, slowest alert %.1f s" % (peaks(), probe.worst(), feed.worst()))
if len(cluster.live()) < 3:
    give_up("a node has exited")
peak = max(peaks())
if peak > LIMIT_MIB + SLACK_MIB:
    log("BUG: a node with --memory 2GiB reached %d MiB, which is %d over" % (peak, peak - LIMIT_MIB))
    sys.exit(1)
log("fine: no node passed %d MiB" % peak)
