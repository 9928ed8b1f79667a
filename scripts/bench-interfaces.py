#!/usr/bin/env python3
"""Times each way into and out of a cluster, for a fleet of any size.

    scripts/bench-interfaces.py in CONVOY --vehicles 20000    # bodies, trackers and MQTT
    scripts/bench-interfaces.py out CONVOY --vehicles 20000   # reads, backup and restart

Three nodes share six pinned cores, with fsync and without TLS. The clients have the other cores.
Each line gives the seconds that a job took, the nodes' seconds of CPU, and the size of its result.
It fails if a row is not saved, or `verify` finds a difference.

`in` gives each job a new cluster and 30 s of traffic, or the start of that. It needs Mosquitto.
Its `post` jobs send bodies as other programs write them: with UUIDs, speeds, ISO times or dirt.
`out` first plays two minutes of traffic, in which groups need last only one.
For an older release, name a later --generator. What that release lacks is left out.
"""

import argparse
import asyncio
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime
from functools import partial
from itertools import islice
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlencode
from urllib.request import Request, urlopen

NODE_CORES = 6
# mosquitto_pub cannot count many more messages.
SINGLE_FIXES_MAX = 60_000
TRACKER_CONNECTIONS = 900
# More would take so long to write that the first were late.
POSTED_FIXES_MAX = 2_000_000
BODY_ROWS = 5_000
POSTERS = 12


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("way", choices=["in", "out"])
    add("convoy", help="the binary to measure")
    add("--generator", help="the binary that runs `sim` (the same)")
    add("--vehicles", type=int, default=2_000_000, help="(%(default)s)")
    add("--only", nargs="+", metavar="JOB", help="these jobs of `in`, such as post-csv")
    add("--seed", type=int, default=0)
    add("--port", type=int, default=os.environ.get("PORT", "7700"), help="up to +60")
    return parser.parse_args()


def run(*words: object) -> str:
    """Returns all that a command prints."""
    done = subprocess.run(
        list(map(str, words)), check=False, capture_output=True, text=True
    )
    if done.returncode:
        sys.exit(f"{words} failed: {(done.stdout + done.stderr)[-500:]}")
    return done.stdout + done.stderr


@contextmanager
def running(*words: object) -> Iterator[None]:
    quiet = subprocess.DEVNULL
    with subprocess.Popen(list(map(str, words)), stdout=quiet, stderr=quiet) as child:
        try:
            yield
        finally:
            child.kill()


def wait_until(what: str, test: Callable[[], bool]) -> None:
    deadline = time.time() + 120
    while not test():
        if time.time() > deadline:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.05)


class Cluster:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder = options, folder
        self.urls = [f"http://127.0.0.1:{options.port + node}" for node in range(3)]

    def up(self, *flags: str) -> None:
        pinned = ["taskset", "--cpu-list", self.options.node_cores]
        run(*pinned, self.options.convoy, "up", f"--data={self.folder}/data", *flags)

    def command(self, name: str, *words: object) -> list[object]:
        return [self.options.convoy, name, "--url", ",".join(self.urls), *words]

    def order(self, name: str, *words: object) -> str:
        return run(*self.command(name, *words))

    def simulate(self, *flags: object) -> None:
        options = self.options
        fleet = [f"--vehicles={options.vehicles}", f"--seed={options.seed}"]
        run(options.generator or options.convoy, "sim", "--preset=peak", *fleet, *flags)

    def get(self, path: str, node: int = 0) -> str:
        with urlopen(self.urls[node] + path) as answer:
            return str(answer.read(), "utf-8")

    def saved(self) -> int:
        metrics = "".join(self.get("/metrics", node) for node in range(3))
        counts = re.findall(
            r'^convoy_fixes_total\{.*"saved".*\} (\d+)', metrics, re.MULTILINE
        )
        return sum(map(int, counts))

    def cpu_s(self) -> dict[str, float]:
        """Each node's use so far, by its process ID."""
        used = {}
        for pid in run("pgrep", "-f", f" node .*{self.folder}/").split():
            fields = Path("/proc", pid, "stat").read_text().rpartition(")")[2].split()
            used[pid] = sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")
        return used

    def time(self, name: str, job: Callable[[], str | None]) -> None:
        before, began = self.cpu_s(), time.monotonic()
        result, took = job(), time.monotonic() - began
        cpu = sum(now - before.get(pid, 0) for pid, now in self.cpu_s().items())
        print(f"{name}: {took:.3f} s, CPU {cpu:.2f}", result or "", flush=True)


@contextmanager
def new_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="convoy-interfaces-") as folder:
        cluster = Cluster(options, Path(folder))
        try:
            small = ["--cores=2", "--memory=6553MiB", "--duration-ms=60000"]
            cluster.up(f"--port={options.port}", *small)
            cluster.order("status", "--wait=60")
            yield cluster
        finally:
            cluster.up("--stop")


def time_saving(
    cluster: Cluster, name: str, rows: int, send: Callable[[], object]
) -> None:
    def job() -> str:
        send()
        wait_until(f"{name} has saved {rows} rows", lambda: cluster.saved() >= rows)
        return f"{rows} rows"

    cluster.time(name, job)


def write_traffic(cluster: Cluster, name: str) -> Path:
    file = cluster.folder / name
    plain = ["--late-share=0", "--duplicate-share=0", "--duration-s=30"]
    cluster.simulate(*plain, f"--start={int(time.time()) - 2}", "--output", file)
    return file


def single_fixes(cluster: Cluster) -> list[str]:
    with write_traffic(cluster, "fixes.jsonl").open() as lines:
        return list(islice(lines, SINGLE_FIXES_MAX))


def time_body(cluster: Cluster, body: str) -> None:
    file = write_traffic(cluster, "fixes.csv")
    rows = file.read_bytes().count(b"\n") - 1
    send = partial(cluster.order, "send", file, "--body", body)
    time_saving(cluster, body, rows, send)


class Row(NamedTuple):
    vehicle: str
    time: str
    lat: str
    lon: str

    def iso_time(self) -> str:
        instant = datetime.fromtimestamp(float(self.time), UTC)
        return instant.isoformat(timespec="milliseconds")


def plain_line(row: Row) -> str:
    return ",".join(row)


def uuid_line(row: Row) -> str:
    name = str(uuid.uuid3(uuid.NAMESPACE_OID, row.vehicle))
    return plain_line(row._replace(vehicle=name))


def motion_line(row: Row) -> str:
    speed, heading = random.randrange(3_500) / 100, random.randrange(360)
    return f"{plain_line(row)},{speed},{heading}"


def dirty_line(row: Row) -> str:
    """Of 1,000 rows, one is wild, five are bad, ten come twice and one has a rival."""
    roll, line = random.randrange(1_000), plain_line(row)
    if roll == 0:
        return plain_line(row._replace(lat=f"{float(row.lat) - 3:.7f}"))
    if roll <= 5:
        return plain_line(row._replace(lat="0", lon=random.choice(["0", "", "n/a"])))
    if roll <= 15:
        return f"{line}\n{line}"
    if roll == 16:
        return f"{line}\n{plain_line(row._replace(lat=f'{float(row.lat) - 1e-5:.7f}'))}"
    return line


def json_line(row: Row, time: str = "") -> str:
    place = f'"lat": {row.lat}, "lon": {row.lon}'
    return f'{{"vehicle": "{row.vehicle}", "time": {time or row.time}, {place}}}'


# For each job, the header of its CSV, or none for JSON Lines, and how it writes a row.
FEEDS: dict[str, tuple[str, Callable[[Row], str]]] = {
    "post-csv": ("vehicle,time,lat,lon", plain_line),
    "post-uuids": ("vehicle,time,lat,lon", uuid_line),
    "post-motion": ("vehicle,time,lat,lon,speed,heading", motion_line),
    "post-dirty": ("vehicle,time,lat,lon", dirty_line),
    "post-json": ("", json_line),
    "post-json-iso": ("", lambda row: json_line(row, f'"{row.iso_time()}"')),
}


def read_rows(cluster: Cluster, count: int) -> list[Row]:
    with write_traffic(cluster, "fixes.csv").open() as lines:
        return [Row(*line.split(",")[:4]) for line in islice(lines, 1, count + 1)]


def time_posts(cluster: Cluster, name: str) -> None:
    header, write = FEEDS[name]
    random.seed(cluster.options.seed)
    lines = list(map(write, read_rows(cluster, POSTED_FIXES_MAX)))
    starts = range(0, len(lines), BODY_ROWS)
    bodies = ["\n".join([header, *lines[at : at + BODY_ROWS], ""]) for at in starts]
    kind = {"Content-Type": "text/csv" if header else "application/x-ndjson"}

    def post(number: int) -> int:
        url = f"{cluster.urls[number % 3]}/v1/positions?per_row=true"
        while True:
            with urlopen(Request(url, bodies[number].encode(), kind)) as reply:
                answer = json.load(reply)
            statuses = {it["status"] for it in answer["refused"]}
            if statuses - {"retry"} and name != "post-dirty":
                sys.exit(f"{name} has rows that are {statuses}")
            if "retry" not in statuses:
                return int(answer["saved"])

    def job() -> str:
        with ThreadPoolExecutor(POSTERS) as posters:
            return f"{sum(posters.map(post, range(len(bodies))))} rows"

    cluster.time(name, job)


def osmand_request(row: Row) -> str:
    query = urlencode(dict(zip(["id", "timestamp", "lat", "lon"], row)))
    return f"GET /v1/osmand?{query} HTTP/1.1\r\nHost: localhost\r\n\r\n"


def json_request(path: str, body: str) -> str:
    fields = f"Content-Type: application/json\r\nContent-Length: {len(body)}"
    return f"POST {path} HTTP/1.1\r\nHost: localhost\r\n{fields}\r\n\r\n{body}"


def traccar_request(row: Row) -> str:
    position = {
        "attributes": {"batteryLevel": 80, "distance": 12.5, "motion": True},
        "protocol": "teltonika",
        **dict.fromkeys(["serverTime", "deviceTime", "fixTime"], row.iso_time()),
        "valid": True,
        "latitude": float(row.lat),
        "longitude": float(row.lon),
        **dict.fromkeys(["altitude", "speed", "course", "accuracy"], 0.0),
    }
    device = {"id": 1, "name": "Truck", "uniqueId": row.vehicle, "status": "online"}
    body = json.dumps({"position": position, "device": device})
    return json_request("/v1/traccar", body)


# How each job makes a request of one position.
TRACKERS: dict[str, Callable[[Row], str]] = {
    "trackers": osmand_request,
    "traccar": traccar_request,
    "single-json": lambda row: json_request("/v1/positions", json_line(row)),
}


async def be_tracker(port: int, requests: list[str]) -> None:
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    for request in requests:
        head = b""
        while not head.startswith(b"HTTP/1.1 200"):
            writer.write(request.encode())
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.findall(rb"length: (\d+)", head)[0]))
    writer.close()


def time_trackers(cluster: Cluster, name: str) -> None:
    requests = list(map(TRACKERS[name], read_rows(cluster, SINGLE_FIXES_MAX)))
    port = cluster.options.port

    async def send() -> None:
        trackers = (
            be_tracker(port + at % 3, requests[at::TRACKER_CONNECTIONS])
            for at in range(TRACKER_CONNECTIONS)
        )
        await asyncio.wait_for(asyncio.gather(*trackers), 120)

    time_saving(cluster, name, len(requests), lambda: asyncio.run(send()))


def time_mqtt(cluster: Cluster) -> None:
    fixes, port = single_fixes(cluster), cluster.options.port + 60
    settings = cluster.folder / "mosquitto.conf"
    settings.write_text(
        f"listener {port} 127.0.0.1\nallow_anonymous true\nmax_queued_messages 0\n"
    )
    os.environ["XDG_STATE_HOME"] = str(cluster.folder)
    bridge = cluster.command("bridge", f"--broker=mqtt://127.0.0.1:{port}", "--topic=f")
    publish = f"mosquitto_pub -h 127.0.0.1 -p {port} -t f -q 1 -l".split()
    send = partial(subprocess.run, publish, input="".join(fixes).encode(), check=True)
    with running("mosquitto", "-c", settings):
        time.sleep(0.5)
        with running(*bridge):
            time.sleep(2)
            time_saving(cluster, "mqtt", len(fixes), send)


def measure_ways_in(options: argparse.Namespace) -> None:
    bodies = ["binary", "csv", "json-lines", "json-array"]
    jobs: dict[str, Callable[[Cluster], None]] = {
        **{it: partial(time_body, body=it) for it in bodies},
        **{it: partial(time_posts, name=it) for it in FEEDS},
        **{it: partial(time_trackers, name=it) for it in TRACKERS},
        "mqtt": time_mqtt,
    }
    for name in options.only or jobs:
        if name not in jobs:
            sys.exit(f"--only takes {', '.join(jobs)}")
        with new_cluster(options) as cluster:
            jobs[name](cluster)


def measure_ways_out(cluster: Cluster) -> None:
    def lines(*words: str) -> str:
        return f"{len(cluster.order(*words).splitlines())} lines"

    def page(path: str) -> str:
        return f"{len(cluster.get(path))} bytes"

    def export() -> str:
        file = cluster.folder / "export.csv"
        cluster.order("export", "--output", file)
        return f"{file.stat().st_size} bytes"

    def restart() -> None:
        cluster.up("--stop")
        cluster.up()
        cluster.order("status", "--wait=300")

    cluster.simulate("--url", ",".join(cluster.urls), "--duration-s=120")
    time.sleep(20)
    vehicle = json.loads(cluster.get("/v1/groups"))["groups"][0]["vehicles"][0]
    jobs: dict[str, Callable[[], str | None]] = {
        "feed": partial(lines, "alerts"),
        "feed of one": partial(lines, "alerts", "--vehicle", vehicle),
        "groups": partial(page, "/v1/groups"),
        "incidents": partial(page, "/v1/incidents"),
        "search": partial(page, "/v1/search?" + urlencode({"vehicle": vehicle})),
        "nearby": partial(lines, "nearby", "--vehicle", vehicle),
        "export": export,
        "export of one": partial(lines, "export", "--vehicle", vehicle),
        "verify": partial(lines, "verify"),
        "backup": partial(lines, "admin", "backup", "timed"),
        "restart": restart,
    }
    if "nearby" not in run(cluster.options.convoy, "help"):
        del jobs["nearby"]
    for name, job in jobs.items():
        cluster.time(name, job)


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cores = sorted(os.sched_getaffinity(0))
    options.node_cores = ",".join(map(str, cores[:NODE_CORES]))
    os.sched_setaffinity(0, cores[NODE_CORES:] or cores)
    if options.way == "in":
        measure_ways_in(options)
    else:
        with new_cluster(options) as cluster:
            measure_ways_out(cluster)


if __name__ == "__main__":
    main()
