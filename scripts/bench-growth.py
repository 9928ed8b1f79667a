#!/usr/bin/env python3
"""Measures what the busiest node gains when a loaded cluster grows, and then lets it shrink back.

    scripts/bench-growth.py CONVOY [--nodes 30] [--vehicles 1000000]

Three nodes found a cluster with the default options, on loopback. The others join under load, and
are later drained. The load is addressed to every node that runs.

It exits with 0 if every alert came within 2 s of its close, no fix that was sent a second before its
close was late or given up, and the checks of `convoy bench` passed. It needs Linux, and takes
12 minutes.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.request import urlopen


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("convoy", help="the binary to measure")
    add("--nodes", type=int, default=30)
    add("--vehicles", type=int, default=1_000_000)
    add("--before-s", type=int, default=280, help="on three nodes (%(default)s)")
    add("--grown-s", type=int, default=260, help="on all nodes (%(default)s)")
    add("--after-s", type=int, default=150, help="on three again (%(default)s)")
    add("--verify", action="store_true", help="end with `convoy verify`")
    add("--port", type=int, default=os.environ.get("PORT", "7700"), help="up to +2N")
    add("--keep", type=Path, help="write the logs and the report to this folder")
    return parser.parse_args()


def usage(process: subprocess.Popen[bytes]) -> tuple[float, int]:
    """Its CPU time in ms, and its memory in MiB."""
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    cpu_ms = sum(map(int, fields[11:13])) * 1000 / os.sysconf("SC_CLK_TCK")
    return cpu_ms, int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20


class Cluster:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder, self.logs = options, folder, options.keep or folder
        ports = range(options.port, options.port + options.nodes)
        self.urls = [f"http://127.0.0.1:{port}" for port in ports]
        self.peers = [f"127.0.0.1:{port + options.nodes}" for port in ports]
        self.children: list[subprocess.Popen[bytes]] = []
        self.nodes: list[subprocess.Popen[bytes]] = []

    def spawn(self, log: str, *words: str) -> subprocess.Popen[bytes]:
        with (self.logs / f"{log}.log").open("a") as out:
            command = [self.options.convoy, *words]
            self.children.append(subprocess.Popen(command, stdout=out, stderr=out))
        return self.children[-1]

    def grow_to(self, count: int) -> None:
        for node in range(len(self.nodes), count):
            flags = [
                f"--data={self.folder}/data-{node}",
                f"--machine=machine-{node:04}",
                f"--listen={self.urls[node].removeprefix('http://')}",
                f"--peer-listen={self.peers[node]}",
                f"--seeds={','.join(self.peers[:3])}",
            ]
            self.nodes.append(self.spawn(f"node-{node}", "node", "--cores=2", *flags))

    def order(self, *words: str) -> None:
        if self.spawn("orders", *words, "--url", self.urls[0]).wait():
            raise RuntimeError(f"`convoy {' '.join(words)}` failed")

    def status(self) -> Any:
        with urlopen(f"{self.urls[0]}/v1/status", timeout=10) as answer:
            return json.load(answer)

    def phase(self, name: str, end: float, change: Callable[[], None]) -> None:
        """Makes a change, and measures the last minute before `end`."""
        began = settled = time.time()
        change()
        while time.time() < end - 60:
            time.sleep(1)
            status = self.status()
            if status["problems"] or status.get("shards_goal"):
                settled = time.time()
        first = last = [usage(node) for node in self.nodes]
        peaks = [0] * len(first)
        for _ in range(240):
            time.sleep(0.25)
            last = [usage(node) for node in self.nodes]
            peaks = [max(peak, now[1]) for peak, now in zip(peaks, last)]
        cpu = [round((now[0] - then[0]) / 60) for then, now in zip(first, last)]
        status = self.status()
        shards = sum(log["vehicles"] > 0 for log in status["replicas"])
        print(f"{name}: {shards} shards, settled in {settled - began:.0f} s")
        for unit, figures in [("CPU, ms/s", cpu), ("memory, MiB", peaks)]:
            total = sum(figures)
            own = figures.pop(self.peers.index(status["coordinator"]))
            print(f"  {unit}: coordinator {own}, others {max(figures)}, sum {total}")

    def drain(self) -> None:
        for peer in self.peers[3:]:
            self.order("admin", "drain", peer)


def measure(cluster: Cluster) -> bool:
    options, report = cluster.options, cluster.logs / "report.json"
    cluster.grow_to(3)
    time.sleep(2)
    cluster.order("admin", "init")
    cluster.order("status", "--wait=60")
    start = int(time.time()) + 10
    grow = start + options.before_s
    shrink = grow + options.grown_s
    end = shrink + options.after_s
    flags = [f"--url={','.join(cluster.urls)}", f"--vehicles={options.vehicles}"]
    flags += [f"--start={start}", "--warm-up-s=30", f"--duration-s={end - start - 30}"]
    flags += ["--late-s-max=44", f"--report={report}"] + ["--verify"] * options.verify
    load = cluster.spawn("bench", "bench", "--preset=peak", *flags)
    cluster.phase("3 nodes", grow, lambda: None)
    cluster.phase("grown", shrink, lambda: cluster.grow_to(options.nodes))
    cluster.phase("3 again", end, cluster.drain)
    failed, found = load.wait(), json.loads(report.read_text())
    slowest_ms = found["alerts"]["close_to_alert_ms"]["max"]
    late = found["ingest"]["late_with_time_to_spare"] + found["fixes"]["unsent"]
    print("fixes:", json.dumps(found["fixes"]))
    print("ack, ms:", json.dumps(found["ingest"]["ack_ms"]))
    print(f"slowest alert: {slowest_ms:.0f} ms; timely fixes late or given up: {late}")
    return not (failed or late or slowest_ms > 2000)


def main() -> int:
    options = parse_options()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(options, Path(folder))
        cluster.logs.mkdir(parents=True, exist_ok=True)
        try:
            return 0 if measure(cluster) else 1
        finally:
            for child in cluster.children:
                child.kill()
                child.wait()


if __name__ == "__main__":
    sys.exit(main())
