#!/usr/bin/env python3
"""A bridge that has lost its link to the cluster keeps its partitions, though a healthy one stands beside it.

Both have the same flags, but the second reaches the node through a relay, which is then cut. Lateness is 25 s.
With --control the second bridge is killed instead, and no position is late.
"""

from connectors_kit import *

cluster, kafka = Cluster(flags=["--lateness-ms", "25000"]), Kafka({"positions": 4})
server, links = socket.create_server(("127.0.0.1", PORT + 70)), []


def pipe(inlet, outlet):
    try:
        while data := inlet.recv(1 << 16):
            outlet.sendall(data)
    except OSError:
        pass


def serve():
    try:
        while True:
            pair = server.accept()[0], socket.create_connection(("127.0.0.1", PORT))
            links.extend(pair), background(pipe, *pair), background(pipe, *pair[::-1])
    except OSError:
        pass


class Relayed:
    urls = f"http://127.0.0.1:{PORT + 70}"


background(serve)
kafka_bridge("healthy", kafka, cluster, "--topic", "positions")
second, fleet = kafka_bridge("second", kafka, Relayed, "--topic", "positions"), Fleet(kafka)
is_shared = lambda: min(kafka.committed("convoy", "positions")) > 45 and len(kafka.groups["convoy"].assigned) == 2
need(until(30, is_shared), "the bridges do not share the topic")
if CONTROL:
    second.kill()
else:
    for it in [server, *links]:
        it.shutdown(socket.SHUT_RDWR)
time.sleep(45)
sent = fleet.stop()
time.sleep(3)
missing = sent.keys() - cluster.stored()
log("ends", kafka.ends("positions"), "committed", kafka.committed("convoy", "positions"))
verdict(missing, f"48 s after the fault, {len(missing)} of {len(sent)} positions are not saved")
