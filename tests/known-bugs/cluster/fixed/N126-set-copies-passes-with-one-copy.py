#!/usr/bin/env python3
"""`admin set copies=3` is confirmed on one machine, and `status --wait` then passes with one copy of everything.

Promises F20, M12. The order says: "every log is to have 3 copies; `convoy status --wait` waits for that".

--control has three machines.
"""

from restore_kit import *

nodes = (0, 1, 2) if CONTROL else (0,)
cluster = Cluster(5000, 1, ["--no-routes", "--shards", "1"], seeds=nodes).boot(*nodes)
code, text = cluster.cli("admin", "set", "copies=3")
is_whole = cluster.whole(5)[0]
copies = min(len(it["current"]) for it in cluster.status()["replicas"])
verdict(code == 0 and is_whole and copies < 3, "%s; whole: %s; copies: %d" % (text, is_whole, copies))
