#!/usr/bin/env python3
"""While a shard has no leader, the page of a vehicle of that shard gets no answer, where `nearby` is refused within 2 s.

Two of six nodes are killed, and the control log keeps its majority. With --control only one is.
"""

from suspects_kit import *

cluster = Cluster(3800, flags=["--no-routes", "--shards", "2", "--founding-nodes", "6"]).boot(*range(6))
trucks = [f"truck-{n}" for n in range(10)]
for truck in trucks:
    save_one(cluster, truck)
control, *others = (holders(cluster, it["name"]) for it in cluster.status()["replicas"])
victims = next((spare for it in others if len(spare := [i for i in it if i not in control]) >= 2), None)
need(victims, "every shard shares two nodes with the control log")
cluster.kill(*victims[: 1 if CONTROL else 2])
time.sleep(5)
codes = []
for asking in [
    background(lambda it=it: codes.append(cluster.request(control[0], "GET", "/v1/vehicles/" + it)[0])) for it in trucks
]:
    asking.join()
verdict(0 in codes, f"{codes.count(0)} of {len(trucks)} pages had no answer after 10 s")
