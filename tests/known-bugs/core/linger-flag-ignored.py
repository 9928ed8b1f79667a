#!/usr/bin/env python3
"""`--linger-slices 8` on a cluster that was founded with 3 is taken in silence, and has no effect.

With --control the flag is 7, and the node exits and names the difference.
"""

from fixes_kit import *

c = Cluster(2900, flags=["--linger-slices", "3"])
c.flags = ["--linger-slices", "7" if "--control" in sys.argv else "8"]
c.kill(0, signal.SIGTERM)
c.start(0)
time.sleep(5)
is_running = c.procs[0].poll() is None
log(
    "the node runs:",
    is_running,
    "; the cluster has",
    c.status()["charter"]["settings"]["linger_slices"],
    open(c.dir + "/n0.log").read()[-130:] * (not is_running),
)
sys.exit(int(is_running))
