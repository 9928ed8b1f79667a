#!/usr/bin/env python3
"""Starts a cluster on this machine, and measures what it costs with no positions. Linux only."""

import argparse
import collections
import os
import shlex
import statistics
import subprocess
import tempfile
import time
from pathlib import Path


def node_processes(folder: str) -> list[int]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except (OSError, UnicodeError):
            continue
        if words[1:2] == ["node"] and any(folder in word for word in words):
            found.append(int(process.name))
    return found


def counters(pid: int) -> dict[tuple[str, str], float]:
    """By thread and name, its wake-ups so far; and the process's milliseconds of CPU."""
    counts = {("", "cpu"): 1000 * time.clock_gettime(~pid << 3 | 2)}
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            lines = (thread / "status").read_text().splitlines()
        except OSError:
            continue
        fields = dict(line.split(":", 1) for line in lines)
        counts[thread.name, fields["Name"].strip()] = int(
            fields["voluntary_ctxt_switches"]
        )
    return counts


def measure(pids: list[int], seconds: float) -> None:
    before = [counters(pid) for pid in pids]
    time.sleep(seconds)
    nodes = []
    for pid, earlier in zip(pids, before, strict=True):
        rates: dict[str, float] = collections.defaultdict(float)
        for key, count in counters(pid).items():
            rates[key[1]] += (count - earlier.get(key, 0)) / seconds
        nodes.append(rates)
    cpu_ms = [rates.pop("cpu") for rates in nodes]
    typical = sorted(nodes, key=lambda rates: sum(rates.values()))[len(nodes) // 2]
    print(
        "by thread:",
        ", ".join(f"{name} {rate:.1f}" for name, rate in typical.items() if rate),
    )
    wake_ups = sum(typical.values())
    print(
        f"median node: {wake_ups:.0f} wake-ups, {statistics.median(cpu_ms):.1f} ms of CPU a second"
    )
    print(
        f"busiest node: {max(cpu_ms):.1f} ms; all {len(pids)}: {sum(cpu_ms) / 1000:.2f} cores"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=30)
    parser.add_argument(
        "--port", type=int, default=10000, help="the first of twice --nodes ports"
    )
    parser.add_argument("--settle-s", type=float, default=30)
    parser.add_argument("--measure-s", type=float, default=30)
    parser.add_argument(
        "--then", help="a command to run afterwards, with CONVOY_URL set"
    )
    options = parser.parse_args()
    urls = [f"http://127.0.0.1:{options.port + node}" for node in range(options.nodes)]
    with tempfile.TemporaryDirectory() as folder:
        up = [options.binary, "up", "--data", folder]
        flags = f"--nodes {options.nodes} --cores 1 --memory 512MiB --wait 0"
        ports = f"--port {options.port} --peer-port {options.port + options.nodes}"
        status = [
            options.binary,
            "status",
            "--url",
            ",".join(urls[:3]),
            "--wait",
            "150",
        ]
        began = time.monotonic()
        try:
            subprocess.run(
                up + flags.split() + ports.split(), stdout=subprocess.PIPE, check=True
            )
            whole = (
                subprocess.run(status, capture_output=True, check=False).returncode == 0
            )
            print(
                "whole" if whole else "not whole",
                f"after {time.monotonic() - began:.1f} s",
            )
            time.sleep(options.settle_s)
            measure(node_processes(folder), options.measure_s)
            if options.then:
                environment = os.environ | {"CONVOY_URL": ",".join(urls)}
                subprocess.run(shlex.split(options.then), env=environment, check=False)
        finally:
            subprocess.run([*up, "--stop"], capture_output=True, check=False)


if __name__ == "__main__":
    main()
