#!/usr/bin/env python3
"""One `export --late` still has fixes twice, if the coordinator stalls for a second while it is being opened.

Every fix is sent again four minutes later. Another export is read slowly, so expired files stay on the disks.
Then a node pauses, an export begins, and the coordinator pauses too. With --control the coordinator does not.
"""

import collections
import signal
import socket
import time

from cluster_kit import CONTROL, Cluster, Load, background, need, until, verdict

cluster = Cluster(26000, speed=40, flags=["--shards", "1", "--no-routes"]).boot(0, 1, 2)
need(cluster.cli("admin", "retain", "10min")[0] == 0, "no retention")
began = cluster.now()
Load(cluster, lambda at: [f"truck,{it},50,8" for it in (at, at - 240_000) if it > began])
for part in range(4):
    cluster.post(0, [f"filler-{part}-{n},{cluster.now()},{n / 1000},8" for n in range(10_000)])
time.sleep(5)
slow = socket.socket()
slow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
slow.connect(("127.0.0.1", cluster.port))
slow.sendall(b"GET /v1/export HTTP/1.1\r\nhost: localhost\r\n\r\n")
need(until(60, lambda: cluster.status()["fixes_retained_from"] * 10_000 > began + 60_000), "retention does not move")
boss = next(i for i in range(3) if cluster.address(i) == cluster.status()["coordinator"])
other, gateway = sorted(set(range(3)) - {boss}, reverse=True)
answers = []
cluster.procs[other].send_signal(signal.SIGSTOP)
reader = background(lambda: answers.append(cluster.request(gateway, "GET", "/v1/export?late=true&vehicle=truck", timeout=40)))
time.sleep(0.1)
if not CONTROL:
    cluster.procs[boss].send_signal(signal.SIGSTOP)
time.sleep(4)
for node in (other, boss):
    cluster.procs[node].send_signal(signal.SIGCONT)
reader.join()
code, body = answers[0]
rows = body.decode().splitlines()[1:]
need(code == 200 and rows, f"{code} {body[:200]}")
twice = [at for at, count in collections.Counter(row.split(",")[1] for row in rows).items() if count > 1]
verdict(twice, f"one export of {len(rows)} rows has {len(twice)} fixes twice")
