#!/usr/bin/env python3
"""A coordinator whose network drops full-size packets keeps its office, and holds back every alert.

All peers' connections pass a relay. During the fault, one of the coordinator's stands still at its first write of over
1,400 bytes, as TCP does behind a wrong MTU. New connections work. With --control that machine is cut off altogether.
"""

import asyncio
import contextlib
import json

import subprocess
import time

from cluster_kit import CONTROL, Cluster, Load, background, convoy_rows, log, need, until, verdict

SHIM = r"""
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const struct sockaddr *address, socklen_t length) {
    if (address->sa_family != AF_INET) return syscall(SYS_connect, socket, address, length);
    struct sockaddr_in relay = *(struct sockaddr_in *)address;
    relay.sin_port = htons(ntohs(relay.sin_port) + atoi(getenv("RELAY_OFFSET")));
    return syscall(SYS_connect, socket, &relay, sizeof relay);
}
"""
NODES, FAULT_S = 12, 32
cluster = Cluster(26000, flags=["--founding-nodes", str(NODES)])
faulty, published = None, {}


async def pipe(reader, writer, ends):
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            while faulty in ends and (CONTROL or len(data) > 1400):
                await asyncio.sleep(0.05)
            writer.write(data)
            await writer.drain()
    writer.close()


async def relay():
    running, servers = set(), []
    for ends in [(a, b) for a in range(NODES) for b in range(NODES)]:

        async def accept(reader, writer, ends=ends):
            running.add(asyncio.current_task())
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", cluster.port + 20 + ends[1])
            except OSError:
                return writer.close()
            await asyncio.gather(pipe(reader, far_writer, ends), pipe(far_reader, writer, ends))

        servers.append(await asyncio.start_server(accept, "127.0.0.1", cluster.port + 100 + 12 * ends[0] + ends[1]))
    await asyncio.Event().wait()


def follow(node, after):
    while True:
        code, body = cluster.request(node, "GET", f"/v1/alerts?wait=1&after={after}")
        if code != 200:
            time.sleep(0.1)
            continue
        for number in range(after + 1, json.loads(body)["published"] + 1):
            published.setdefault(number, time.time())
            after = number


background(asyncio.run, relay())
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", cluster.dir + "/relay.so", "-"], input=SHIM, text=True, check=True)
plain = cluster.env
for i in range(NODES):
    cluster.env = lambda i=i: dict(plain(), LD_PRELOAD=cluster.dir + "/relay.so", RELAY_OFFSET=str(80 + 12 * i))
    cluster.start(i)
cluster.env = plain
cluster.boot()
# The fixes are 40 s old, so that the next slices have some.
Load(cluster, lambda at: convoy_rows(at - 40_000))
time.sleep(25)
need(status := until(10, cluster.status), "no status")
for i in range(NODES):
    background(follow, i, status["published"])
# If a large message of a log happens to block, the coordinator is replaced. Its successor is then tried.
for _ in range(3):
    need(*cluster.whole(30))
    need(status := until(10, cluster.status), "no status")
    coordinator = next(i for i in range(NODES) if cluster.address(i) == status["coordinator"])
    faulty, began = coordinator, time.time()
    time.sleep(FAULT_S)
    ended = time.time()
    closes = {n: n * 10 + 55 for n in range(status["published"], status["published"] + 100)}
    delays = [round(published.get(n, ended) - at, 1) for n, at in closes.items() if began < at < ended - 11]
    faulty = None
    log("faulty:", cluster.address(coordinator), "delays:", delays)
    if max(delays) > 10 or CONTROL:
        break
verdict(max(delays) > 10, f"the first node to have each slice had it {delays} s after its close")
