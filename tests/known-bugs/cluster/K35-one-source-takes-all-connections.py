#!/usr/bin/env python3
"""One address that keeps all of a node's connections busy shuts out a sender from another.

The node may open 512 files, so it has few connections. With --control the first address takes only half of them.
"""

import re, resource
from cluster_kit import *

resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512))
cluster = Cluster(3800, seeds=(0,)).boot(0)
places = int(re.search(r"connections_max\D*(\d+)", re.sub(r"\x1b\[\d+m", "", open(cluster.folder(0) + ".log").read()))[1])


def connect(source):
    return http.client.HTTPConnection("127.0.0.1", cluster.port, timeout=10, source_address=(source, 0))


def position(link, vehicle):
    """The status of the answer, or 0 if none came in 10 s."""
    try:
        row = "vehicle,time,lat,lon\n%s,%d,50,8\n" % (vehicle, cluster.now())
        link.request("POST", "/v1/positions", row, {"Content-Type": "text/csv"})
        answer = link.getresponse()
        answer.read()
        return answer.status
    except (OSError, http.client.HTTPException):
        link.close()
        return 0


def keep_busy(links):
    while not cluster.closed:
        for link in links:
            try:
                link.request("GET", "/healthz")
                link.getresponse().read()
            except (OSError, http.client.HTTPException):
                return
        rounds.append(time.time())


save_one(cluster)
rounds, count = [], places // 2 if CONTROL else places
background(keep_busy, [connect("127.0.0.1") for _ in range(count)])
need(until(30, lambda: len(rounds) > 2), "the first address did not get its connections")
status = position(connect("127.0.0.2"), "other")
verdict(
    status != 200, "one address has %d of %d connections, and another gets %s" % (count, places, status or "no answer in 10 s")
)
