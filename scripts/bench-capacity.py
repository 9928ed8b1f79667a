#!/usr/bin/env python3
"""Measures what a fleet costs on three small nodes, and whether it holds while one of them dies.

    scripts/bench-capacity.py cost CONVOY      # the full load: 2M vehicles
    scripts/bench-capacity.py backlog CONVOY   # a continent of 16M, and a death in a backlog
    scripts/bench-capacity.py late CONVOY      # a continent of 8M, and a backlog that is late
    scripts/bench-capacity.py scan CONVOY      # the full load's file, on one thread

Each node has TLS, fsync and two pinned cores, and the generator has the other cores. After the
warm-up and a healthy time, the coordinator is killed 50 ms before a close, and later started again.
With `backlog`, 40% of the fleet has been out of reach for 40 s by then, and is halfway through
sending its backlog in 10 s. For release 0.5.0, add --post and a later --generator.

With `late`, a quarter is out of reach for 150 s and sends its backlog in 60 s, and no node is killed
unless --down-s says so. With --plain-sender, the load comes from a program that mixes late and timely
rows and repeats what is refused: `cargo build --release -p convoy-traffic --example plain_sender`.

It exits with 0 if the fleet holds: every alert came within 2 s of its close, no fix that was sent
a second before its close was late or given up, no node passed its memory, and the checks of
`convoy bench` passed, if that sent the load. It exits with 1 if not, and with 2 if it could not measure.
The warm-up is not judged, so a long run, in which the route model grows and history is merged, needs
a long --healthy-s: see journal/thirty-minutes.md.

It needs Linux and 8 cores, or 10 from 12M vehicles on, and takes 9 minutes. With --trace, which also
needs `perf` and root, `scripts/bench-time.py` can then say where the time went.
"""

import argparse
import json
import math
import os
import re
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

NODES = range(3)
SLICE_S = 10
# A slice closes so long after a multiple of SLICE_S.
CLOSE_S = 5
ALERT_MS_MAX = 2000
MIB = 1 << 20
# A profile ends so long after the kill.
TRACE_AFTER_KILL_S = 70
PLAIN_SENDERS = 2


@dataclass
class Test:
    """A fleet, and its carrier's outage if it has one."""

    preset: str
    vehicles: int
    down_s: int = 70
    back_s: int = 60
    outage_s: int = 0
    outage_share: float = 0
    backlog_s: int = 0


TESTS = {
    "cost": Test("peak", 2_000_000),
    "scan": Test("peak", 2_000_000),
    "backlog": Test("continent", 16_000_000, 70, 60, 40, 0.4, 10),
    "late": Test("continent", 8_000_000, 0, 200, 150, 0.25, 60),
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )

    def slices(text: str) -> int:
        return math.ceil(int(text) / SLICE_S) * SLICE_S

    add = parser.add_argument
    add("test", choices=TESTS)
    add("convoy", help="the binary to measure")
    add("--generator", help="the binary that runs `bench` and `sim` (the same)")
    add("--vehicles", type=int, help="the size of the fleet")
    add("--seed", type=int, default=0)
    add("--post", action="store_true", help="send by POST, not over a stream")
    add("--plain-sender", help="the binary that sends the load in place of `bench`")
    add("--verify", action="store_true", help="end with CONVOY's `verify`")
    add("--retain", help="how long fixes are kept, such as 10min")
    add("--expire-after-s", type=int, help="apply --retain once, so long into the load")
    add("--warm-up-s", type=slices, default=290, help="(%(default)s)")
    add("--healthy-s", type=slices, default=60, help="(%(default)s)")
    add("--down-s", type=slices, help="0 kills no node (70; 0 with `late`)")
    add("--back-s", type=slices, help="after the restart (60; 200 with `late`)")
    add("--pin", type=int, default=2, help="cores a node; 0 pins none (%(default)s)")
    add("--memory", default="6553MiB", help="each node's limit (%(default)s)")
    add("--port", type=int, default=os.environ.get("PORT", "7700"), help="up to +52")
    add("--node-flags", type=shlex.split, default=[], metavar="=FLAGS")
    add("--bench-flags", type=shlex.split, default=[], metavar="=FLAGS")
    add("--keep", type=Path, help="copy the logs and the report to this folder")
    add("--trace", action="store_true", help="also keep stages' times and a profile")
    options = parser.parse_args()
    for name in ["vehicles", "down_s", "back_s"]:
        if getattr(options, name) is None:
            setattr(options, name, getattr(TESTS[options.test], name))
    if options.trace and not options.keep:
        parser.error("--trace needs --keep")
    if options.healthy_s <= 0 or options.back_s <= 0:
        parser.error("--healthy-s and --back-s must be above 0")
    if options.expire_after_s is not None and not options.retain:
        parser.error("--expire-after-s needs --retain")
    size = re.fullmatch(r"(\d+)([MG])iB", options.memory)
    if not size:
        parser.error("--memory must be in MiB or GiB")
    options.memory_mib = int(size[1]) * (1024 if size[2] == "G" else 1)
    options.generator = options.generator or options.convoy
    return options


def traffic_flags(options: argparse.Namespace) -> list[str]:
    preset = TESTS[options.test].preset
    return as_flags(
        {"preset": preset, "seed": options.seed, "vehicles": options.vehicles}
    )


@dataclass
class Usage:
    """What a process has used."""

    cpu_s: float = 0
    written: int = 0
    resident: int = 0

    @staticmethod
    def of(process: subprocess.Popen[bytes]) -> "Usage":
        if process.poll() is not None:
            raise RuntimeError(f"a node exited with {process.returncode}")
        folder = Path("/proc", str(process.pid))
        fields = (folder / "stat").read_text().rpartition(")")[2].split()
        words = (folder / "io").read_text().split()
        return Usage(
            cpu_s=sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK"),
            written=int(words[words.index("write_bytes:") + 1]),
            resident=int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
        )


@dataclass
class Phase:
    """A span of Unix time, with each running node's use in it, and its peak memory."""

    name: str
    start: float
    end: float
    nodes: list[Usage]

    def waits_ms(self, waits_ms: dict[int, float]) -> list[float]:
        """Picks its own from those of all slices."""
        return [
            wait_ms
            for number, wait_ms in sorted(waits_ms.items())
            if self.start <= number * SLICE_S + 55 < self.end
        ]


class Cluster:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder = options, folder
        self.children: list[subprocess.Popen[bytes]] = []
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.waits_ms: dict[int, float] = {}
        self.waits_noted = 0.0
        self.seeds = [f"127.0.0.1:{options.port + 50 + node}" for node in NODES]
        self.urls = ",".join(f"https://127.0.0.1:{options.port + n}" for n in NODES)
        self.cores = sorted(os.sched_getaffinity(0))
        self.spare_cores = self.cores[len(NODES) * options.pin :]
        if not self.spare_cores:
            raise RuntimeError("no core is left for the generator: lower --pin")
        keys = folder / "keys"
        make_keys = [options.convoy, "keys", "localhost", "--out", keys]
        subprocess.run(make_keys, check=True, capture_output=True)
        self.token = (keys / "tokens/admin").read_text().strip()
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.load_verify_locations(keys / "ca.pem")
        os.environ["CONVOY_CA"] = str(keys / "ca.pem")
        os.environ.update(CONVOY_TOKEN=self.token, CONVOY_AUTO_INIT="true")

    def spawn(
        self, log: str, cores: list[int], command: list[str]
    ) -> subprocess.Popen[bytes]:
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores or self.cores))]
        with (self.folder / f"{log}.log").open("a") as out:
            child = subprocess.Popen(pinned + command, stdout=out, stderr=out)
        self.children.append(child)
        return child

    def start(self, node: int) -> None:
        options = self.options
        flags = {
            "data": self.folder / f"data-{node}",
            "keys": self.folder / "keys/hosts/localhost",
            "machine": f"machine-{node}",
            "cores": 2,
            "memory": options.memory,
            "listen": f"127.0.0.1:{options.port + node}",
            "peer-listen": self.seeds[node],
            "seeds": ",".join(self.seeds),
        }
        if options.trace:
            flags |= {"log": "info,convoy_node::slice=debug", "log-format": "json"}
        command = [options.convoy, "node", *as_flags(flags), *options.node_flags]
        cores = self.cores[node * options.pin : (node + 1) * options.pin]
        self.running[node] = self.spawn(f"node-{node}", cores, command)

    def order(self, command: str, *words: str) -> bool:
        line = [self.options.convoy, command, "--url", self.urls, *words]
        # The load is over when `verify` runs, so it may have the nodes' cores too.
        cores = self.cores if command == "verify" else self.spare_cores
        return self.spawn(command, cores, line).wait() == 0

    def retain(self, period: str) -> None:
        if not self.order("admin", "retain", period, "--only=fixes"):
            raise RuntimeError("the retention was refused")

    def get(self, node: int, path: str) -> bytes | None:
        port = self.options.port + node
        link = HTTPSConnection("127.0.0.1", port, timeout=2, context=self.tls)
        try:
            link.request("GET", path, headers={"Authorization": f"Bearer {self.token}"})
            answer = link.getresponse()
            return answer.read() if answer.status == 200 else None
        except (OSError, HTTPException):
            return None
        finally:
            link.close()

    def status(self) -> Any:
        for node in self.running:
            if body := self.get(node, "/v1/status"):
                with (self.folder / "statuses.log").open("ab") as out:
                    out.write(body + b"\n")
                return json.loads(body)
        raise RuntimeError("no node gives its status")

    def note_waits(self) -> None:
        """Notes the latest slices' waits, once a slice, if the load does not follow the alerts."""
        if self.options.plain_sender and time.time() > self.waits_noted + SLICE_S:
            self.waits_noted = time.time()
            body = self.get(next(iter(self.running)), "/v1/status")
            for it in json.loads(body)["slices"] if body else []:
                self.waits_ms[it["slice"]] = it["close_to_alert_ms"]

    def watch(self, name: str, end: float, awaited: int | None = None) -> Phase:
        """Samples the nodes until a time, or until the awaited node is ready."""
        start = time.time()
        first = last = [Usage.of(node) for node in self.running.values()]
        peaks = [usage.resident for usage in first]
        while (left_s := end - time.time()) > 0:
            time.sleep(min(left_s, 0.25))
            last = [Usage.of(node) for node in self.running.values()]
            peaks = [max(peak, now.resident) for peak, now in zip(peaks, last)]
            self.note_waits()
            if awaited is not None and self.get(awaited, "/readyz") is not None:
                break
        used = [
            Usage(now.cpu_s - then.cpu_s, now.written - then.written, peak)
            for then, now, peak in zip(first, last, peaks)
        ]
        return Phase(name, start, time.time(), used)

    def stop(self) -> None:
        for child in self.children:
            child.kill()
            child.wait()


def as_flags(values: dict[str, Any]) -> list[str]:
    return [f"--{name}={value}" for name, value in values.items()]


class Run:
    """One load on a cluster, with its timetable in Unix seconds."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.options = cluster, cluster.options
        options, self.test = cluster.options, TESTS[cluster.options.test]
        preparing_s = 4 + options.vehicles / 1e6 * (0.5 + 3 / len(cluster.spare_cores))
        self.start = math.ceil((time.time() + preparing_s) / SLICE_S) * SLICE_S
        self.warm = self.start + options.warm_up_s
        self.trouble = self.warm + options.healthy_s
        self.close = self.trouble + self.test.outage_s + CLOSE_S
        self.end = self.trouble
        if options.down_s or self.test.outage_s:
            self.end = self.close + options.down_s + options.back_s - 1
        self.ready = "no node was killed"

    def outage_flags(self, after_s: int) -> dict[str, float]:
        if not self.test.outage_s:
            return {}
        return {
            "outage-s": self.test.outage_s,
            "outage-share": self.test.outage_share,
            "backlog-s": self.test.backlog_s,
            "outage-after-s": after_s,
        }

    def start_plain_sender(self, part: int) -> subprocess.Popen[bytes]:
        options, cluster = self.options, self.cluster
        flags = {
            "url": cluster.urls,
            "start": self.start,
            "duration-s": self.end - self.start,
            "late-s-max": 44,
            "part": f"{part}/{PLAIN_SENDERS}",
            "in-flight": 384 // PLAIN_SENDERS,
        }
        flags |= self.outage_flags(self.trouble - self.start)
        command = [options.plain_sender, *traffic_flags(options), *as_flags(flags)]
        return cluster.spawn(f"plain-{part}", cluster.spare_cores, command)

    def start_load(self) -> list[subprocess.Popen[bytes]]:
        options, cluster = self.options, self.cluster
        if options.plain_sender:
            return [self.start_plain_sender(part) for part in range(PLAIN_SENDERS)]
        flags = {
            "url": cluster.urls,
            "start": self.start,
            "warm-up-s": options.warm_up_s,
            "duration-s": self.end - self.warm,
            "late-s-max": 44,
            "report": cluster.folder / "report.json",
        }
        flags |= self.outage_flags(options.healthy_s)
        command = [
            options.generator,
            "bench",
            *traffic_flags(options),
            *as_flags(flags),
        ]
        command += ["--post"] * options.post + options.bench_flags
        return [cluster.spawn("bench", cluster.spare_cores, command)]

    def start_profile(self) -> subprocess.Popen[bytes]:
        """Samples the nodes' cores, idle ones too, and notes each fsync."""
        cluster, pin = self.cluster, self.options.pin
        cores = [cluster.cores[node * pin : (node + 1) * pin] for node in NODES]
        pids = [cluster.running[node].pid for node in NODES]
        timetable = {"cores": cores, "pids": pids, "warm": self.warm}
        timetable |= {"trouble": self.trouble, "kill_close": self.close}
        timetable["booted"] = time.time() - time.monotonic()
        (cluster.folder / "timetable.json").write_text(json.dumps(timetable))
        span_s = min(self.close + TRACE_AFTER_KILL_S, self.end) - time.time()
        command = ["perf", "record", "--clockid=CLOCK_MONOTONIC", "--no-buildid-cache"]
        command += ["--cpu", ",".join(str(core) for own in cores for core in own)]
        command += ["--event=cpu-clock/period=2000000,call-graph=fp/"]
        command += ["--event=syscalls:sys_enter_fdatasync,syscalls:sys_exit_fdatasync"]
        command += [f"--output={cluster.folder}/perf.data", "sleep", str(span_s)]
        return cluster.spawn("perf", cluster.spare_cores, command)

    def play(self) -> list[Phase]:
        """Returns the phases, the healthy one first, once the load has ended."""
        cluster, senders = self.cluster, self.start_load()
        cluster.watch("start", self.start)
        if any(sender.poll() is not None for sender in senders):
            raise RuntimeError("the load did not start")
        cluster.watch("warm-up", self.warm)
        profile = self.start_profile() if self.options.trace else None
        phases = [self.stay_healthy()]
        if self.test.outage_s:
            phases.append(cluster.watch("outage", self.trouble + self.test.outage_s))
        if self.options.down_s:
            phases += self.kill_coordinator()
        if time.time() < self.end:
            phases.append(cluster.watch("after", self.end))
        for sender in senders:
            sender.wait(timeout=240)
        if profile and profile.wait(timeout=60):
            raise RuntimeError("`perf` failed")
        return phases

    def stay_healthy(self) -> Phase:
        if self.options.expire_after_s is None:
            return self.cluster.watch("healthy", self.trouble)
        with ThreadPoolExecutor(1) as pool:
            watching = pool.submit(self.cluster.watch, "healthy", self.trouble)
            self.expire_once()
            return watching.result()

    def expire_once(self) -> None:
        """Frees the disk once. A short retention that stayed on would stop the merging of
        history early, and delete the fixes that `verify` needs beside its checkpoint of routes."""
        cluster = self.cluster
        time.sleep(max(0, self.start + self.options.expire_after_s - time.time()))
        kept_from = cluster.status()["fixes_retained_from"]
        cluster.retain(self.options.retain)
        while cluster.status()["fixes_retained_from"] == kept_from:
            if time.time() + SLICE_S > self.trouble:
                raise RuntimeError("no fixes expired in the healthy time")
            time.sleep(SLICE_S)
        cluster.retain("forever")

    def kill_coordinator(self) -> list[Phase]:
        cluster = self.cluster
        victim = cluster.seeds.index(cluster.status()["coordinator"])
        cluster.watch("notice", self.close - 0.05)
        cluster.running.pop(victim).kill()
        down = cluster.watch("down", self.close + self.options.down_s - 0.05)
        cluster.start(victim)
        back = cluster.watch("return", self.end, awaited=victim)
        outcome = "ready" if back.end < self.end else "NOT ready"
        self.ready = f"{outcome} after {back.end - back.start:.1f} s"
        return [down, back]


def print_phases(phases: list[Phase], waits_ms: dict[int, float]) -> None:
    for phase in phases:
        cores = (it.cpu_s / (phase.end - phase.start) for it in phase.nodes)
        print(f"{phase.name}: cores", *(f"{it:.2f}" for it in cores), end="; ")
        print("MiB", *(it.resident // MIB for it in phase.nodes), end="; ")
        print("last alerts, ms", *map(round, phase.waits_ms(waits_ms)[-20:]))


def print_figures(report: Any, healthy: Phase) -> None:
    ingest = report["ingest"]
    # Eight vehicles send a point a second. A cluster that takes fewer does not hold.
    points = report["vehicles"] / 8 * (healthy.end - healthy.start)
    cpu_ns = sum(it.cpu_s for it in healthy.nodes) * 1e9 / points
    written = sum(it.written for it in healthy.nodes) / len(NODES) / points
    memory = max(it.resident for it in healthy.nodes) // MIB
    print(f"load: {ingest['points_per_s']:.0f} points/s;", json.dumps(report["fixes"]))
    print(f"CPU, healthy: {cpu_ns:.0f} ns a point")
    print(f"memory, healthy: {memory} MiB a node")
    print(f"written, healthy: {written:.1f} bytes a fix and copy")
    print("ack:", ", ".join(f"{k} {ms:.0f} ms" for k, ms in ingest["ack_ms"].items()))


def judge_bench(
    folder: Path, healthy: Phase
) -> tuple[dict[int, float], dict[str, int]]:
    """Prints its figures, and returns each slice's wait and the faults."""
    report = json.loads((folder / "report.json").read_text())
    print_figures(report, healthy)
    planted, slices = report["planted"] or {}, report["alerts"]["slices"]
    return {it["slice"]: it["wait_ms"] for it in slices}, {
        "timely fixes late": report["ingest"]["late_with_time_to_spare"],
        "fixes given up": report["fixes"]["unsent"],
        "convoys missed": len(planted.get("missed", [])),
        "convoys reported twice": len(planted.get("reported_twice", [])),
        "near misses reported": len(planted.get("near_misses_reported", [])),
    }


def judge_plain(run: Run) -> tuple[dict[int, float], dict[str, int]]:
    """The same for plain senders. The waits are those that the coordinator has measured."""
    counts: Counter[str] = Counter()
    for log in run.cluster.folder.glob("plain-*.log"):
        counts.update(json.loads(log.read_text()))
    print("load:", json.dumps(counts))
    measured = range((run.warm - 55) // SLICE_S + 1, (run.end - 55) // SLICE_S)
    waits_ms = {it: ms for it, ms in run.cluster.waits_ms.items() if it in measured}
    return waits_ms, {
        "timely fixes late": counts["late_with_time_to_spare"],
        "fixes given up": counts["made"] - counts["settled"],
        "slices without a known wait": len(measured) - len(waits_ms),
    }


def describe(faults: dict[str, int]) -> str:
    return ", ".join(f"{count} {what}" for what, count in faults.items() if count)


def verify(cluster: Cluster) -> bool:
    """Also prints which slices and events it has compared."""
    if cluster.options.retain:
        # Retention would overtake the check.
        cluster.retain("forever")
    began, passed = time.time(), cluster.order("verify")
    print((cluster.folder / "verify.log").read_text(), end="")
    print(f"verify: {'passed' if passed else 'FAILED'} in {time.time() - began:.0f} s")
    return passed


def measure_cluster(cluster: Cluster) -> bool:
    options = cluster.options
    for node in NODES:
        cluster.start(node)
    if not cluster.order("status", "--wait", "90"):
        raise RuntimeError("the cluster did not form")
    if options.retain and options.expire_after_s is None:
        cluster.retain(options.retain)
    run = Run(cluster)
    phases = run.play()
    if options.plain_sender:
        waits_ms, faults = judge_plain(run)
    else:
        waits_ms, faults = judge_bench(cluster.folder, phases[0])
    print_phases(phases, waits_ms)
    print(f"slowest alert: {max(waits_ms.values()):.0f} ms")
    print("returning node:", run.ready)
    print("routes at the end:", json.dumps(cluster.status().get("routes"))[:300])
    faults["slices over 2 s"] = sum(it > ALERT_MS_MAX for it in waits_ms.values())
    most_mib = max(node.resident for phase in phases for node in phase.nodes) // MIB
    faults["MiB past a node's memory"] = max(0, most_mib - options.memory_mib)
    if options.verify:
        # It can take longer than the load, and may be cut short.
        print("before verify:", describe(faults) or "no fault", flush=True)
        faults["failure of verify"] = int(not verify(cluster))
    found = describe(faults)
    print(f"{options.vehicles} vehicles:", f"DO NOT HOLD: {found}" if found else "hold")
    return not found


def measure_scan(options: argparse.Namespace, folder: Path) -> None:
    file = folder / "fleet.csv"
    make = [options.generator, "sim", *traffic_flags(options), "--output", file]
    wrote = subprocess.run(make, check=True, capture_output=True, text=True).stderr
    points, began = int(wrote.split()[1]), time.time()
    scan = [options.convoy, "scan", file, "--threads", "1"]
    subprocess.run(scan, check=True, stdout=subprocess.DEVNULL)
    print(f"scan on one thread: {points / (time.time() - began):.0f} points/s")


def main() -> int:
    options, cluster = parse_options(), None
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = Path(tempfile.mkdtemp(prefix="convoy-capacity-"))
    try:
        if options.test == "scan":
            measure_scan(options, folder)
            return 0
        cluster = Cluster(options, folder)
        return 0 if measure_cluster(cluster) else 1
    except (RuntimeError, ValueError, OSError, subprocess.SubprocessError) as error:
        for log in sorted(folder.glob("*.log")):
            print(f"{log.name}: {log.read_text()[-250:].strip()}", file=sys.stderr)
        print(f"could not measure: {error}", file=sys.stderr)
        return 2
    finally:
        if cluster:
            cluster.stop()
        if options.keep:
            bulk = shutil.ignore_patterns("data-*", "keys", "*.csv")
            shutil.copytree(folder, options.keep, ignore=bulk, dirs_exist_ok=True)
        shutil.rmtree(folder)


if __name__ == "__main__":
    sys.exit(main())
