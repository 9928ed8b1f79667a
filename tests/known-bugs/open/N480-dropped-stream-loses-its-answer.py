#!/usr/bin/env python3
"""A stream of positions that is dropped has its answer cut, although rows of its frame were saved.

Promise: S3 `Answered`. The sender reads late, while other connections use up the node's 256 places. With --control they do not come.
"""

from cluster_kit import *

cluster = Cluster(3800, flags=["--no-routes", "--shards", "1"], seeds=(0,))
cluster.binary = cluster.dir + "/with-few-files"
with open(cluster.binary, "w") as file:
    file.write(f'#!/bin/sh\nulimit -n 512\nexec "{CONVOY}" "$@"\n')
os.chmod(cluster.binary, 0o755)
cluster.boot(0)
save_one(cluster)
link = socket.create_connection(("127.0.0.1", cluster.port), timeout=30)
link.sendall(
    b"GET /v1/positions/stream?body=csv HTTP/1.1\r\nhost: localhost\r\nconnection: upgrade\r\nupgrade: websocket\r\n"
    b"sec-websocket-version: 13\r\nsec-websocket-key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
)
need(b" 101 " in link.recv(4096), "no stream")
rows = "".join(f"v{n},{cluster.now()},{f'x{n}' if n % 2 else 50},8\n" for n in range(30_000))
body = ("vehicle,time,lat,lon\n" + rows).encode()
link.sendall(b"\x82\xff" + len(body).to_bytes(8, "big") + bytes(4) + body)
time.sleep(4)
others = [] if CONTROL else [socket.create_connection(("127.0.0.1", cluster.port)) for _ in range(400)]
time.sleep(3)
got, whole = b"", math.inf
with contextlib.suppress(ConnectionError):
    while len(got) < whole and (piece := link.recv(1 << 20)):
        got += piece
        if (at := got.find(b'{"answer')) >= 0:
            whole = at + int.from_bytes(got[at - 8 : at], "big")
verdict(len(got) < whole, f"it got {len(got)} of {whole} bytes")
