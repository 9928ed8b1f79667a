#!/usr/bin/env python3
"""A follower's own store, which hangs, makes orders fail while they keep coming (N981), and backups too (N982).

Promise (backup.md): "A store that is silent for a second gets it later."
Steps: restart a follower with another history_store, which never answers. Give two orders a second. Back up.

--control: that store answers.
"""

from restore_kit import *

port = int(os.environ.get("PORT", 28000))
right, other = Store(port + 61), Store(port + 62)
os.environ.update(right.env)
cluster = Cluster(port, 1, ["--no-routes", "--shards", "1"]).secure()
cluster.own_flags = {i: ["--history-store", "s3://fleet/h"] for i in range(3)}
cluster.boot(0, 1, 2)
for number in range(40):
    call(cluster, "POST", "/v1/tokens", {"name": f"t{number}", "scopes": ["read"]})
    save_one(cluster, f"v{number}")

coordinator = [cluster.address(i) for i in range(3)].index(cluster.status()["coordinator"])
follower = (coordinator + 1) % 3
cluster.stop(follower)
os.environ.update(other.env)
cluster.own_flags[follower] = ["--history-store", "s3://fleet/typo"]
other.mode = "up" if CONTROL else "hung"
time.sleep(2)
cluster.start(follower)
time.sleep(12)


def revoke(number):
    return cluster.request(coordinator, "DELETE", f"/v1/tokens/t{number}", timeout=60)[0] == 204


def erase(number):
    return cluster.cli("admin", "erase", f"v{number}", nodes=[coordinator])[0] == 0


def failures(order):
    outcomes, threads = [], []
    for number in range(40):
        threads.append(background(lambda it: outcomes.append(order(it)), number))
        time.sleep(0.5)
    for thread in threads:
        thread.join()
    return outcomes.count(False)


failed = failures(revoke), failures(erase)
is_told = lambda: "another history_store" in json.dumps(cluster.status())
need(CONTROL or until(70, is_told, 1), "status does not tell of the other store")
code, said = cluster.cli("admin", "backup", "nightly")
verdict(any(failed) or code != 0, "of 40 each, %d revocations and %d erasures failed; the backup: %s" % (*failed, said))
