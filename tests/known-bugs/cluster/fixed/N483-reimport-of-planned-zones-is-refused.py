#!/usr/bin/env python3
"""A file of zones that is well within the limit cannot be imported again once plans name its zones.

Promise (console.md, Limits): one import of zones takes "32 MiB, and about 250,000 positions".
Steps: import 50 zones of 3,000 positions, name them in a plan, and import a corrected file with `replace=true`.
Expected: 200. Got: 409, "that is too much at once", for the former outlines count against the limit.

--control: no plan names them.
"""

import math

from access_kit import *

NAMES = ["zone-%d" % it for it in range(50)]


def zones(radius):
    def feature(number, name):
        turns = [2 * math.pi * it / 2999 for it in range(2999)]
        ring = [[round(8 + number / 10 + radius * math.cos(it), 7), round(50 + radius * math.sin(it), 7)] for it in turns]
        return {
            "type": "Feature",
            "properties": {"name": name},
            "geometry": {"type": "Polygon", "coordinates": [ring + ring[:1]]},
        }

    return {"type": "FeatureCollection", "features": [feature(*it) for it in enumerate(NAMES)]}


cluster = Cluster(3500, nodes=1, flags=["--shards", "1"]).boot()
cluster.ok("POST", "/v1/zones", zones(0.03))
if not CONTROL:
    cluster.ok("PUT", "/v1/plans/a", {"vehicles": ["truck"], "stop_zones": NAMES})
code, answer = cluster.ask("POST", "/v1/zones?replace=true", zones(0.031))
need(code in (200, 409), "%s %s" % (code, answer))
verdict(code != 200, "150,000 positions: %s %s" % (code, answer))
