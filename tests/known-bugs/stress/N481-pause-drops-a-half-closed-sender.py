#!/usr/bin/env python3
"""A sender that shuts its sending side at once gets no answer, if the node pauses between its request and that.

Promise (docs/api.md): a sender may shut its sending side straight after the request, and still gets its answer.
The node stands still for 0.6 s, as an overloaded one does. With --control it does not.
"""

from cluster_kit import *

cluster = Cluster(3800, flags=["--no-routes", "--shards", "1"], seeds=(0,)).boot(0)
save_one(cluster)
node, unanswered = cluster.procs[0], 0
for number in range(20):
    body = "vehicle,time,lat,lon\n" + "".join(f"v{n},{cluster.now()},50,8\n" for n in range(1000))
    head = f"POST /v1/positions HTTP/1.1\r\nhost: localhost\r\ncontent-type: text/csv\r\ncontent-length: {len(body)}\r\n\r\n"
    with socket.create_connection(("127.0.0.1", cluster.port), timeout=30) as link:
        link.sendall((head + body).encode())
        time.sleep(0.0005 * (1 + number % 4))
        if not CONTROL:
            node.send_signal(signal.SIGSTOP)
        time.sleep(0.005)
        link.shutdown(socket.SHUT_WR)
        time.sleep(0.6)
        node.send_signal(signal.SIGCONT)
        unanswered += not link.recv(12)
verdict(unanswered, f"{unanswered} of 20 requests got no answer")
