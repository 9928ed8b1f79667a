#!/usr/bin/env python3
"""A longer retention that is ordered on a restore before it has caught up is forgotten by a restore of a later backup.

Promise (backup.md): a restore keeps everything until `retain` is given again.
Steps: `retain 2h`. Back up on Monday and on Tuesday. Restore Monday's. Status asks for `trust-clock`, which would delete, so
order `retain forever` first. Then restore Tuesday's.

--control: the first restore has caught up before the order.
"""

from restore_kit import *

cluster = Cluster(28000, 1, ["--no-routes", "--shards", "1"], seeds=(0,))
cluster.set_clocks(0)
cluster.boot(0)
admin(cluster, "retain", "2h")
back_up(cluster, "monday")
let_pass(cluster, 86400)
save_one(cluster, "truck")
back_up(cluster, "tuesday")
shared = cluster.status()["published"]
cluster.stop(0)
cluster.restore("monday", [0])
cluster.start(0)
if CONTROL:
    need(until(30, lambda: cluster.cli("admin", "trust-clock")[0] == 0), "the clocks are not trusted")
    need(until(60, lambda: (cluster.status() or {}).get("published", 0) > shared), "it does not catch up")
need(until(30, lambda: cluster.cli("admin", "retain", "forever")[0] == 0), "the order is refused")
cluster.stop(0)
cluster.restore("tuesday", [0])
cluster.boot(0)
is_kept = until(15, lambda: cluster.status()["fixes_retention_s"] == 0)
verdict(not is_kept, "the period is %d s" % cluster.status()["fixes_retention_s"])
