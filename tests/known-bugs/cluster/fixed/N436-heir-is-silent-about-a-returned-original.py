"""After `take-over`, the original comes back. The manual says that both clusters say so in status, but only the original does.

With --control the original stays down, and there is nothing to say.
"""

import os
import shutil

from cluster_kit import CONTROL, Cluster, back_up, need, save_one, until, verdict
from store_kit import Store

flags = ["--history-store", "s3://fleet/convoy"]
original = Cluster(5000, flags=flags, seeds=(0,))
os.environ.update(Store(original.port + 61).env)
save_one(original.boot(0))
back_up(original, "b")
original.stop(0)

# A lone node never calls its advertised address, so the restore can have the old name on other ports.
heir = Cluster(5000, flags=[*flags, "--advertise", original.address(0)], seeds=(0,))
heir.port, heir.address = original.port + 30, original.address
shutil.copytree(original.folder(0) + "/backups/b/data", heir.folder(0) + "/data")
heir.boot(0)
code, text = heir.cli("admin", "take-over")
need(code == 0, text)


def warns(cluster):
    text = cluster.cli("status")[1]
    return "has taken over its objects" in text or "has run since this one took over" in text


if not CONTROL:
    original.start(0)
    need(until(30, lambda: warns(original), 1), "the original says nothing")
has_warned = until(5 if CONTROL else 60, lambda: warns(heir), 1)
verdict(has_warned == CONTROL, "the new owner's status ends with: " + heir.cli("status")[1].splitlines()[-1])
