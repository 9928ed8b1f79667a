#!/usr/bin/env python3
"""With a dead store, `take-over --without-journal` does not read the journal of a node that has just joined.

Promise (backup.md): `take-over` "reads the journal of each node that is up", and "revoked tokens stay revoked in the same way".
Steps: back up three nodes. Add a fourth, and revoke. Restore on three new machines with the store down, start the fourth, and take over.

--control: 10 s pass before the takeover.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
cluster = Cluster(28000, 1, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/h"]).secure().boot(0, 1, 2)
token = call(cluster, "POST", "/v1/tokens", {"name": "leaked", "scopes": ["read"]})["token"]
answer = lambda: cluster.request(0, "GET", "/v1/zones", token=token)[0]
back_up(cluster, "nightly")
cluster.boot(3)
call(cluster, "DELETE", "/v1/tokens/leaked")
time.sleep(2)
cluster.stop(0, 1, 2, 3)
shutil.copytree(cluster.folder(3) + "/journal", cluster.dir + "/journal")
store.mode = "down"
for attempt in range(1 if CONTROL else 4):
    # The drill looks for new nodes every 2 s, so each attempt starts the fourth at another phase.
    cluster.stop(0, 1, 2, 3)
    cluster.restore("nightly", [0, 1, 2, 3])
    for i in (0, 1, 2, 3):
        shutil.rmtree(cluster.folder(i) + "/journal")
    shutil.copytree(cluster.dir + "/journal", cluster.folder(3) + "/journal")
    cluster.start(0, 1, 2)
    time.sleep(8 + attempt / 2)
    cluster.start(3)
    need(until(20, lambda: len((cluster.status() or {}).get("nodes", [])) == 4, 0.02), "the node does not join")
    time.sleep(10 if CONTROL else 0)
    text = cluster.cli("admin", "take-over", "--without-journal")[1]
    need("delivers webhooks" in text, text)
    time.sleep(8)
    if answer() == 200:
        break
verdict(answer() == 200, "the revoked token gets %d" % answer())
