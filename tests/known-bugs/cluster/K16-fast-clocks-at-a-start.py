#!/usr/bin/env python3
"""A cluster that starts with its clocks an hour fast answers `late` after they have been corrected.

With --control the clocks are right throughout. It needs `cc`, for the library that moves the clocks.
"""

from cluster_kit import *

cluster = Cluster(3800)
cluster.set_clocks(0)
cluster.boot(0, 1, 2)
save_one(cluster)
cluster.stop(0, 1, 2)
cluster.set_clocks(0 if CONTROL else 3600)
cluster.boot(0, 1, 2)
time.sleep(5)
cluster.set_clocks(0)


def offer():
    return cluster.post(0, ["truck,%d,50,8" % cluster.now()])[1].decode()


is_saved = until(20, lambda: '"saved":1' in offer(), 1)
verdict(not is_saved, "with every clock right, a fresh position gets " + offer().strip())
