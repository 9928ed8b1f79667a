#!/usr/bin/env python3
"""A revocation that a restore has repeated from the disks never reaches the store, so a later restore undoes it with no warning.

Promise (backup.md): "Revoked tokens stay revoked in the same way" as erasures, which do outlast this.
Steps: back up. Revoke a token while the store is down. Restore on the same machines. The store returns; take over.
Restore the same backup on new machines.

--control: the store is up at the revocation.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
cluster = Cluster(28000, 5, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/h"]).secure().boot(0, 1, 2)
token = call(cluster, "POST", "/v1/tokens", {"name": "leaked", "scopes": ["read"]})["token"]
answer = lambda: cluster.request(0, "GET", "/v1/zones", token=token)[0]
time.sleep(5)
back_up(cluster, "nightly")
store.mode = "up" if CONTROL else "down"
call(cluster, "DELETE", "/v1/tokens/leaked")
cluster.stop(0, 1, 2)
store.mode = "up"
cluster.restore("nightly", [0, 1, 2])
cluster.boot(0, 1, 2)
need(until(20, lambda: answer() == 401), "the first restore has the token")
admin(cluster, "take-over")
time.sleep(5)
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
for i in (0, 1, 2):
    shutil.rmtree(cluster.folder(i) + "/journal")
cluster.boot(0, 1, 2)
time.sleep(8)
verdict(answer() != 401, "the revoked token gets %d; problems: %s" % (answer(), cluster.status()["problems"]))
