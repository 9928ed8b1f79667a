#!/usr/bin/env python3
"""An export within a moment of the clocks' step gets 200, and later positions are dated into its window. With --control the clocks stay right."""

from suspects_kit import *

c = Cluster(2100)
c.set_clocks(0 if CONTROL else -60)
c.boot(0, 1, 2)
save_one(c, "first")
time.sleep(2)
for attempt, later_s in enumerate((-52, -44, -36)):
    c.set_clocks(0 if CONTROL else later_s)
    edge, name = c.now() - 2000, "v%d" % attempt
    code, before = c.request(attempt, "GET", f"/v1/export?until={edge}")[:2]
    log(code)
    if code == 200:
        save_one(c, name)
        after, everything = export(c, "--from", str(edge))[0], export(c)[0]
        need(after is not None and name in [it[0] for it in everything], "the export fails")
        if name.encode() + b"," not in before and name not in [it[0] for it in after]:
            verdict(True, "both windows succeed, and neither has the saved position")
    time.sleep(2)
verdict(False, "no position is missed")
