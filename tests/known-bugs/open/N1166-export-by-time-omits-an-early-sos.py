#!/usr/bin/env python3
"""An export with `by=time&late=true` leaves out a stored SOS whose time lies in its window, if that time was ahead of the clock.

A tracker that sends its local time as UTC, two hours ahead, presses. With --control its clock is two hours behind.
"""

from access_kit import *

cluster = Cluster(3500, nodes=1).boot()
export = lambda window: cluster.ok("GET", "/v1/export?late=true&by=time" + window).splitlines()[1:]
now = cluster.now()
sent = now + (-2 if CONTROL else 2) * 3_600_000
cluster.send([("truck", sent, 50, 8, "sos")])
whole = export("")
need([round(float(it.split(",")[1]) * 1000) for it in whole] == [sent], f"the SOS is not stored with its time: {whole}")
edges = [0, *range(now - 9_000_000, now + 12_600_000, 3_600_000), now + 10**11]
parts = [row for a, b in zip(edges, edges[1:]) for row in export(f"&from={a}&until={b}")]
verdict(parts != whole, f"the whole export has the SOS, and {len(edges) - 1} windows that cover it have {len(parts)} rows")
