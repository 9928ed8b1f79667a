#!/usr/bin/env python3
"""A tracker whose clock stands still at a default date sends a second SOS, from another place, and nothing is raised.

With --control its clock is as wrong, but runs.
"""

from guard_kit import *

c = Cluster(18700, speed=20)
c.watch("truck")
road = path((0, 0, 0), (2000, 40_000, 0))
c.play([Tracker("truck", road)])


def press(at_s):
    c.at(at_s)
    c.send(["truck,%d,%.7f,%.7f,sos" % (946_684_800 + at_s * CONTROL, *degrees(*road(at_s)))])


press(100)
c.at(900)
need(len(c.breaches("truck", "alarm")) == 2, "the first alert has not started and ended")
press(900)
c.at(1020)
count = len(starts(c.breaches("truck", "alarm")))
verdict(count < 2, f"two presses that were 13 minutes apart have raised {count} alerts")
