#!/usr/bin/env python3
"""`nearby` finds nobody beside a parked truck whose tracker has slowed to a fix every two minutes.

Promise: docs/guard.md, Who was near; docs/investigate.md, "Find who followed it, and who waited at the scene."
Steps: a parked truck reports every 120 s (`--control`: 60 s). A van stands 15 m from it for 15 minutes, and reports every 5 s.
Expected: `nearby --vehicle truck` lists the van. Both places are known at each of the truck's eight fixes.
Got: no contact, although `nearby --vehicle van` lists the truck.
"""

from guard_kit import *

c = Cluster(18800, speed=30)
c.play([Tracker("truck", lambda t: (0, 0), every=60 if CONTROL else 120, first=1.25), Tracker("van", lambda t: (15, 0))])
c.at(900)
c.all_saved()
found = {}
for it in ("van", "truck"):
    code, found[it] = c.cli(
        "nearby", "--vehicle", it, "--within-m", "100", "--from", rfc3339(c.ms(0)), "--until", rfc3339(c.ms(890))
    )
    need(code == 0, found[it])
    print(f"near {it}:", found[it].strip())
verdict('"van"' not in found["truck"], "the van is %samong the truck's contacts" % ("" if '"van"' in found["truck"] else "not "))
