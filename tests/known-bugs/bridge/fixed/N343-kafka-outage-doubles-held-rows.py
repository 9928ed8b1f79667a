#!/usr/bin/env python3
"""After a cluster's stop of over 10 s, a lone Kafka bridge sends all that it held twice. So one SOS without a usable time is two.

With --control the stop lasts 3 s.
"""

from connectors_kit import *

cluster, kafka = Cluster(), Kafka({"positions": 1, "dead": 1})
api(cluster, "PUT", "/v1/plans/p", {"vehicles": ["unset"]})
receiver, writer = Receiver(), producer(kafka)
receiver.hook(cluster, "h")
kafka_bridge("bridge", kafka, cluster, "--topic", "positions", "--dead-letters", "dead")
put = lambda **row: (writer.produce("positions", json.dumps(dict(lat=50, lon=8, **row))), writer.flush())
put(vehicle="first", time=int(time.time()))
need(until(30, lambda: kafka.committed("convoy", "positions") == [1]), "the bridge reads nothing")
cluster.nodes[0].terminate(), cluster.nodes[0].wait()
put(vehicle="unset", time=315964800, alarm="sos")
time.sleep(3 if CONTROL else 15)
cluster.start(0), cluster.wait()
need(until(40, lambda: kafka.committed("convoy", "positions") == [2] and receiver.data("h")), "no alarm")
time.sleep(12)
told = [it["explanation"] for it in receiver.data("h")]
verdict("2 alarms" in str(told), f"one record gives {kafka.ends('dead')} dead letters, and {told}")
