#!/usr/bin/env python3
"""After the clocks have stepped ahead, exports of consecutive windows miss saved positions, and none fails or warns.

The promise (docs/api.md, Export): "A window of `received` whose `until` has passed is final: no fix will be dated into it
later. So exports of consecutive windows together hold every fix."

Steps: three nodes, whose clocks are 20 s slow. They are set right, with no time service to vouch for that, so the cluster
counts on from its own time. Export until an instant that passed 5 s ago, by the clock of every node and of the client.
Save a position with the present time. Export from that instant on.
Expected: one of the two exports has the position, or the first is refused.
Got: both succeed, and neither has it.
--control has right clocks throughout.
"""

from suspects_kit import *

c = Cluster(11800)
c.set_clocks(0 if CONTROL else -20)
c.boot(0, 1, 2)
save_one(c, "first")
time.sleep(2)
c.set_clocks(0)
time.sleep(6)
edge = str(c.now() - 5000)
before, error = export(c, "--until", edge)
if before is None:
    verdict(False, "the first export is refused: " + error)
save_one(c, "second")
after, error = export(c, "--from", edge)
everything, _ = export(c)
need(after is not None and "second" in [row[0] for row in everything], "the export fails")
log("the edge is", edge, "and all rows are", everything)
found = [row[0] for row in before + after]
verdict("second" not in found, "the two windows together have %s" % found)
