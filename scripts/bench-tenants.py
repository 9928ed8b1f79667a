#!/usr/bin/env python3
"""Times the alerts of a three-node cluster whose tenants each have a webhook.

Each tenant has one convoy, which forms and breaks up every 40 s. Compare with `--webhooks 0`.
"""

import argparse
import asyncio
import json
import multiprocessing
import resource
import statistics
import subprocess
import tempfile
import time
import urllib.request
from datetime import datetime
from typing import Any

SLICE_S, LATENESS_S, CYCLE_S = 5, 5, 40

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--convoy", default="target/release/convoy")
parser.add_argument("--port", type=int, default=7700)
parser.add_argument("--tenants", type=int, default=5000)
parser.add_argument("--webhooks", type=int, default=5000)
parser.add_argument("--dead", type=int, default=0, help="how many of them never answer")
parser.add_argument("--seconds", type=int, default=90)
ARGS = parser.parse_args()


def ask(method: str, path: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    url, headers = (
        f"http://127.0.0.1:{ARGS.port}{path}",
        {"Content-Type": "application/json"},
    )
    with urllib.request.urlopen(
        urllib.request.Request(url, data, headers, method=method)
    ) as answer:
        return json.load(answer)


def since_close(slice_end: str) -> float:
    return time.time() - datetime.fromisoformat(slice_end).timestamp() - LATENESS_S


def drive() -> None:
    began = time.time()
    for second in range(0, ARGS.seconds, SLICE_S):
        time.sleep(max(0, began + second - time.time()))
        rows = []
        for tenant in range(ARGS.tenants):
            gap = 0.0001 if (second + tenant) % CYCLE_S < 30 else 0.0016
            for truck in range(5):
                lat, lon = 40 + tenant * 0.002, 8 + second * 0.0002 + truck % 2 * gap
                rows.append(
                    {
                        "vehicle": f"t{tenant}::{truck}",
                        "time": began + second,
                        "lat": lat,
                        "lon": lon,
                    }
                )
        ask("POST", "/v1/positions", rows)


def follow() -> list[float]:
    waits, after, end = [], "now", time.time() + ARGS.seconds
    while time.time() < end:
        page = ask("GET", f"/v1/alerts?wait=30&type=pace.started&after={after}")
        after = page["next"]
        waits.append(since_close(page["published_slice_end"]))
    return waits


def summary(waits: list[float]) -> str:
    if not waits:
        return "none"
    return f"{len(waits)} after {statistics.median(waits):.3f} s, at worst {max(waits):.3f} s"


async def measure() -> None:
    messages, connections = [], []

    async def receive(
        inlet: asyncio.StreamReader, outlet: asyncio.StreamWriter
    ) -> None:
        # A task that nothing refers to may be collected, which would end a dead endpoint's silence.
        connections.append(asyncio.current_task())
        try:
            while head := await inlet.readuntil(b"\r\n\r\n"):
                body = await inlet.readexactly(
                    int(head.split(b"content-length:")[1].split()[0])
                )
                if not head.startswith(b"POST /dead"):
                    messages.append(since_close(json.loads(body)["timestamp"]))
                    outlet.write(b"HTTP/1.1 204 No Content\r\n\r\n")
        except (asyncio.IncompleteReadError, ConnectionError, asyncio.CancelledError):
            outlet.close()

    await asyncio.start_server(receive, "127.0.0.1", ARGS.port + 9, backlog=4096)
    for tenant in range(ARGS.webhooks):
        url = f"http://127.0.0.1:{ARGS.port + 9}/{'dead' if tenant < ARGS.dead else ''}"
        ask("PUT", f"/v1/tenant-webhooks/t{tenant}", {"url": url})
    fleet = multiprocessing.Process(target=drive)
    fleet.start()
    slices = await asyncio.to_thread(follow)
    fleet.join()
    print(
        f"{ARGS.webhooks} webhooks, {ARGS.dead} dead. Slices: {summary(slices)}. Messages: {summary(messages)}"
    )


if __name__ == "__main__":
    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    with tempfile.TemporaryDirectory() as folder:
        up = [ARGS.convoy, "up", "--data", folder]
        flags = f"--port {ARGS.port} --cores 2 --memory 2GiB --slice-ms {SLICE_S}000 --lateness-ms {LATENESS_S}000"
        flags += " --duration-ms 15000 --warning-slices 0 --rejudge-slices 0 --linger-slices 0"
        try:
            subprocess.run(up + flags.split(), check=True, capture_output=True)
            asyncio.run(measure())
        finally:
            subprocess.run([*up, "--stop"], check=False, capture_output=True)
