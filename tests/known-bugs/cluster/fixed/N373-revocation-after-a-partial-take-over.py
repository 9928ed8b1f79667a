#!/usr/bin/env python3
"""A token that is revoked after `take-over --without-journal` with a dead store comes back in the next restore, with no warning.

Promise (backup.md): "Revoked tokens stay revoked in the same way" as erasures, which do outlast this.
Steps: back up. Restore while the store is down, and give `take-over --without-journal`. Revoke a token. The store returns.
Restore the same backup on new machines.

--control: a vehicle is erased too, which makes that cluster's journal binding.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
cluster = Cluster(28000, 5, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/h"]).secure().boot(0, 1, 2)
token = call(cluster, "POST", "/v1/tokens", {"name": "leaked", "scopes": ["read"]})["token"]
answer = lambda: cluster.request(0, "GET", "/v1/zones", token=token)[0]
save_one(cluster, "private")
time.sleep(6)
back_up(cluster, "nightly")
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
store.mode = "down"
cluster.start(0, 1, 2)
need(
    until(40, lambda: answer() == 200), "the restore does not start: %s" % (cluster.request(0, "GET", "/v1/zones", token=token),)
)
text = cluster.cli("admin", "take-over", "--without-journal")[1]
need("delivers webhooks from here on" in text, text)
call(cluster, "DELETE", "/v1/tokens/leaked")
if CONTROL:
    admin(cluster, "erase", "private")
need(until(10, lambda: answer() == 401), "it is not revoked")
store.mode = "up"
need(until(40, lambda: any(".revoked." in it for it in list(store.data))), "the store does not get the revocation")
time.sleep(8)
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
for i in (0, 1, 2):
    shutil.rmtree(cluster.folder(i) + "/journal")
cluster.boot(0, 1, 2)
time.sleep(8)
verdict(answer() != 401, "the revoked token gets %d; problems: %s" % (answer(), cluster.status()["problems"]))
