#!/usr/bin/env python3
"""An honest truck waits 90 s at a gate, drives on into its stop zone, sends a fix from there, and is switched off.
It raises `stop` at the gate, where it no longer is. One kind reports every 30 s and parks 120 m on, the other every 60 s and parks 200 m on.
A third waits 235 s of its 300, is next heard 230 m on, and passes a tunnel of two minutes.

Promise: guard.md, `stop` is for standing "outside its stop_zones"; N1062: it "stands where it was last heard".
--control: the trackers stay on.
"""

from guard_kit import *

c = Cluster(16_900, speed=25)
c.call("PUT", "/v1/zones/depot", box(60, -100, 500, 100))
off = lambda *gap: () if CONTROL else [gap]
trackers = [
    Tracker("every-30", path((0, -2_000, 0), (140, 0, 0), (245, 0, 0), (265, 120, 0)), every=30, off=off(280, 9_000), noise_m=1),
    Tracker("every-60", path((0, -2_000, 50), (110, 0, 50), (245, 0, 50), (285, 200, 50)), every=60, off=off(310, 9_000)),
    Tracker(
        "tunnel", path((0, -2_000, 5_000), (110, 0, 5_000), (345, 0, 5_000), (945, 9_000, 5_000)), every=60, off=off(370, 490)
    ),
]
c.call("PUT", "/v1/plans/run", {"vehicles": [it.name for it in trackers], "stop_zones": ["depot"], "stop_s_max": 300})
c.play(trackers)
c.at(700)
c.all_saved()
events = starts(c.breaches(reason="stop"))
c.show(events)
verdict(bool(events), f"{len(events)} of 3 honest trucks raised `stop`")
