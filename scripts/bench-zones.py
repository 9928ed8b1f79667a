#!/usr/bin/env python3
"""Measures a cluster on your own machines, in three zones, while a zone dies or the power is cut.

    scripts/bench-zones.py backlog CONVOY --zone a1,a2,a3 --zone b1,b2,b3 --zone c1,c2,c3 \\
        --senders s1,s2 --keys keys --folder run --start UNIX_SECONDS --vehicles 24000000 --host a1

Make throwaway keys with `convoy keys a1 a2 ...`, and copy them and `scripts/` to every machine. Then run
the same command on each, with its own --host, and a --start that is a minute away. The machines follow
one timetable, so their clocks must agree. A host in a zone runs a node, until you interrupt it. Nodes
take further options, such as CONVOY_SHARDS, from the environment.

backlog  The load of `bench-capacity.py backlog`. The coordinator's whole zone dies in the backlog.
power    The last zone dies, so that each log has two copies, and no third can mend them. While it is
         down, cut the power of the two hosts that the sender names, and then give them the same command
         again. At the end the sender compares what was acknowledged with the export.

Each sender exits with 0 if its part holds, with 1 if not, and with 2 if it could not measure.
The senders need a core for each 2M vehicles. --verify takes about 9 µs of CPU a fix, and 8 GiB for 8M.
"""

import argparse
import collections
import importlib
import io
import ipaddress
import itertools
import json
import os
import random
import re
import signal
import ssl
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

capacity = importlib.import_module("bench-capacity")

PEER_PORT_OFFSET = 50
BACKLOG_S = 10
# The nodes ask who coordinates so long before the close, which is before the backlog begins.
NOTICE_S = 6
PROBE_ROWS = 100
PROBE_PAUSE_S = 0.05
# One probe in ten is so old, and goes to the archive of late positions.
LATE_PROBE_MS = 300_000


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )

    def hosts(text: str) -> list[str]:
        return text.split(",")

    def slices(text: str) -> int:
        return int(text) + -int(text) % int(capacity.SLICE_S)

    add = parser.add_argument
    add("test", choices=["backlog", "power"])
    add("convoy", help="the binary to measure")
    add("--zone", dest="zones", type=hosts, action="append", required=True)
    add("--senders", type=hosts, required=True, help="the first also reads the alerts")
    add("--host", required=True, help="which of all those this is")
    add("--keys", type=Path, required=True, help="the folder from `convoy keys`")
    add("--folder", type=Path, required=True, help="a new one, for data and logs")
    add("--start", type=slices, required=True, help="of the load, in Unix seconds")
    add("--vehicles", type=int, required=True)
    add("--seed", type=int, default=0)
    add("--warm-up-s", type=slices, default=290, help="(%(default)s)")
    add("--healthy-s", type=slices, default=30, help="(%(default)s)")
    add("--down-s", type=slices, default=40, help="(%(default)s)")
    add("--back-s", type=slices, default=40, help="after the restart (%(default)s)")
    add("--verify", action="store_true", help="end with `convoy verify`")
    add("--port", type=int, default=7700, help="and 50 higher for peers (%(default)s)")
    options = parser.parse_args()
    if len(options.zones) < 3:
        parser.error("give --zone at least three times")
    if options.host not in itertools.chain(options.senders, *options.zones):
        parser.error("--host is in no --zone, and not among the --senders")
    if options.test == "power" and len(options.senders) > 1:
        parser.error("`power` takes one sender, which counts every answer")
    return options


class Plan:
    """What all machines agree on: the addresses, and the timetable in Unix seconds."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.is_backlog = options, options.test == "backlog"
        # `bench` reads the alerts from the first three, so those are of different zones.
        rounds = itertools.zip_longest(*options.zones)
        self.hosts: list[str] = [host for hosts in rounds for host in hosts if host]
        self.urls = ",".join(f"https://{host}:{options.port}" for host in self.hosts)
        self.warm = options.start + options.warm_up_s
        self.trouble = self.warm + options.healthy_s
        outage_s = capacity.TESTS["backlog"].outage_s if self.is_backlog else 0
        self.close = self.trouble + outage_s + capacity.CLOSE_S
        self.back = self.close + options.down_s
        self.end = self.back + options.back_s - 1

    def address(self, host: str) -> str:
        return f"{host}:{self.options.port + PEER_PORT_OFFSET}"

    def command(self, name: str, *words: str) -> list[str]:
        return [self.options.convoy, name, f"--url={self.urls}", *words]

    def status(self, *flags: str) -> Any:
        command = self.command("status", "--json", *flags)
        return json.loads(subprocess.check_output(command))

    def link_to(self, host: str) -> HTTPSConnection:
        tls = ssl.create_default_context(cafile=os.environ["CONVOY_CA"])
        return HTTPSConnection(host, self.options.port, timeout=10, context=tls)


def machine_cpu_s() -> tuple[float, float]:
    """The time for which this machine's cores have worked, and have waited for their host."""
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _, _, irq, soft_irq, stolen = map(int, ticks)
    per_s = os.sysconf("SC_CLK_TCK")
    return (user + nice + system + irq + soft_irq) / per_s, stolen / per_s


def watch(name: str, process: subprocess.Popen[bytes], end: float) -> None:
    """Prints what a node and its machine use until a time, unless that has passed."""
    start, machine = time.time(), machine_cpu_s()
    if start >= end:
        return
    first = last = capacity.Usage.of(process)
    peak = first.resident
    while (left_s := end - time.time()) > 0:
        time.sleep(min(left_s, 0.25))
        last = capacity.Usage.of(process)
        peak = max(peak, last.resident)
    span_s = time.time() - start
    busy, stolen = (
        (now - then) / span_s for now, then in zip(machine_cpu_s(), machine)
    )
    print(
        f"{name}: node {(last.cpu_s - first.cpu_s) / span_s:.2f} cores, "
        f"machine {busy:.2f}, stolen {stolen:.2f}, {peak // capacity.MIB} MiB"
    )


class Node:
    def __init__(self, plan: Plan) -> None:
        self.plan, self.options = plan, plan.options
        self.zone = next(it for it in self.options.zones if self.options.host in it)
        self.process = self.start()

    def start(self) -> subprocess.Popen[bytes]:
        plan, options = self.plan, self.options
        try:
            interface = str(ipaddress.IPv4Address(options.host))
        except ValueError:
            interface = "0.0.0.0"
        flags = {
            "data": options.folder / "data",
            "keys": options.keys / "hosts" / options.host,
            "host": options.host,
            "machine": options.host,
            "zone": f"zone-{options.zones.index(self.zone)}",
            "listen": f"{interface}:{options.port}",
            "peer-listen": plan.address(interface),
            "seeds": ",".join(plan.address(zone[0]) for zone in options.zones),
            "founding-nodes": len(plan.hosts),
            # A node that lost its data in the run must not found a second cluster.
            "auto-init": json.dumps(time.time() < options.start),
            "trust-clock-at-boot": "true",
        }
        command = [options.convoy, "node", *capacity.as_flags(flags)]
        with (options.folder / "node.log").open("a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def is_to_die(self) -> bool:
        if not self.plan.is_backlog:
            return bool(self.zone == self.options.zones[-1])
        return self.plan.status()["coordinator"] in map(self.plan.address, self.zone)

    def is_ready(self) -> bool:
        link = self.plan.link_to(self.options.host)
        try:
            link.request("GET", "/readyz")
            return link.getresponse().status == 200
        except (OSError, HTTPException):
            return False
        finally:
            link.close()

    def die_and_return(self) -> None:
        plan = self.plan
        print(f"killed {1000 * (plan.close - time.time()):.0f} ms before the close")
        self.stop()
        time.sleep(max(0, plan.back - 0.05 - time.time()))
        self.process = self.start()
        while time.time() < plan.end and not self.is_ready():
            time.sleep(0.25)
        outcome = "ready" if time.time() < plan.end else "NOT ready"
        print(f"{outcome} after {time.time() - plan.back:.1f} s")

    def play(self) -> None:
        plan = self.plan
        watch("warm-up", self.process, plan.warm)
        watch("healthy", self.process, plan.trouble)
        watch("outage", self.process, plan.close - NOTICE_S)
        if time.time() < plan.close and self.is_to_die():
            time.sleep(max(0, plan.close - 0.05 - time.time()))
            self.die_and_return()
        else:
            watch("before the death", self.process, plan.close)
            watch("just after it", self.process, plan.close + BACKLOG_S)
            watch("down", self.process, plan.back)
        watch("back", self.process, plan.end)
        print("interrupt this script once the senders have reported")
        raise RuntimeError(f"the node exited with {self.process.wait()}")

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()


# A position's time in ms, and its latitude and longitude in millionths of a degree.
Position = tuple[int, int, int]


class Probes:
    """Positions that go beside the load, each of a vehicle of its own, with a record of every answer."""

    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.sent: dict[str, Position] = {}
        self.acknowledged: set[str] = set()
        self.numbers = itertools.count()

    def make(self) -> Iterator[tuple[str, Position]]:
        for row in range(PROBE_ROWS):
            time_ms = int(1000 * time.time()) - LATE_PROBE_MS * (row % 10 == 0)
            lat, lon = (random.randrange(10**6, 20 * 10**6) for _ in range(2))
            yield f"probe-{next(self.numbers)}", (time_ms, lat, lon)

    def post(self, link: HTTPSConnection) -> None:
        rows = dict(self.make())
        self.sent.update(rows)
        body = "vehicle,time,lat,lon\n" + "".join(
            f"{name},{ms},{lat / 1e6:.6f},{lon / 1e6:.6f}\n"
            for name, (ms, lat, lon) in rows.items()
        )
        token = os.environ["CONVOY_TOKEN"]
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "text/csv"}
        link.request("POST", "/v1/positions?per_row=true", body, headers)
        answer = link.getresponse()
        text = answer.read()
        if answer.status == 200:
            refused = json.loads(text).get("refused", [])
            unsaved = {it["index"] for it in refused if not it.get("kept")}
            names = [name for row, name in enumerate(rows) if row not in unsaved]
            self.acknowledged.update(names)

    def send_through(self, host: str) -> None:
        link = self.plan.link_to(host)
        time.sleep(max(0, self.plan.options.start - time.time()))
        while time.time() < self.plan.end:
            try:
                self.post(link)
            except (OSError, HTTPException):
                # These rows may be in the export, or not.
                link.close()
            time.sleep(PROBE_PAUSE_S)

    def read_export(self) -> tuple[int, list[tuple[str, Position]]]:
        """Returns the count of the load's positions, and the probes."""
        command, lines, probes = self.plan.command("export", "--late"), 0, []
        with subprocess.Popen(command, stdout=subprocess.PIPE) as export:
            assert export.stdout
            assert export.stdout.readline().startswith(b"vehicle,time,lat,lon,")
            while piece := export.stdout.read(capacity.MIB) + export.stdout.readline():
                lines += piece.count(b"\n")
                for line in re.findall(rb"probe-.*", piece):
                    name, seconds, lat, lon, *_ = line.decode().split(",")
                    place = round(float(lat) * 1e6), round(float(lon) * 1e6)
                    probes.append((name, (round(float(seconds) * 1e3), *place)))
        if export.returncode:
            raise RuntimeError("the export is not whole")
        return lines - len(probes), probes

    def compare(self, report: Any) -> dict[str, int]:
        """The probes are compared one by one, and the load by its count."""
        exported, probes = self.read_export()
        names = {name for name, _ in probes}
        acknowledged = report["fixes"]["saved"] + report["fixes"]["kept"]
        print(f"the load: {acknowledged} acknowledged, {exported} exported")
        print(
            f"probes: {len(self.sent)} sent, {len(self.acknowledged)} acknowledged, "
            f"{len(probes)} exported"
        )
        if not self.acknowledged:
            raise RuntimeError("no probe was acknowledged")
        return {
            "probes lost": len(self.acknowledged - names),
            "probes altered": sum(self.sent.get(name) != it for name, it in probes),
            "probes exported twice": len(probes) - len(names),
            "fixes lost": max(0, acknowledged - exported),
            "fixes too many": max(0, exported - acknowledged),
        }


def load_command(plan: Plan) -> list[str]:
    options = plan.options
    flags = {
        "preset": "continent",
        "vehicles": options.vehicles,
        "seed": options.seed,
        "part": f"{options.senders.index(options.host)}/{len(options.senders)}",
        "start": options.start,
        "late-s-max": 44,
        "report": options.folder / "report.json",
    }
    if plan.is_backlog:
        flags |= {"warm-up-s": options.warm_up_s, "duration-s": plan.end - plan.warm}
        flags |= {"outage-s": capacity.TESTS["backlog"].outage_s, "outage-share": 0.4}
        flags |= {"backlog-s": BACKLOG_S, "outage-after-s": options.healthy_s}
    else:
        # Every answer is counted, and each is for another position.
        flags |= {"warm-up-s": 0, "duration-s": plan.end - options.start}
        flags["duplicate-share"] = 0
    return plan.command("bench", *capacity.as_flags(flags))


def print_pairs(plan: Plan, status: Any) -> None:
    dead = set(map(plan.address, plan.options.zones[-1]))
    pairs = collections.defaultdict(list)
    for log in status["replicas"]:
        pairs[" and ".join(sorted(set(log["wanted"]) - dead))].append(log["name"])
    print(f"from {plan.close + NOTICE_S} to {plan.back}, cut the power of one pair:")
    for pair, logs in pairs.items():
        print(f"  {pair}, which share", *logs)


def print_figures(plan: Plan, report: Any) -> None:
    ingest = report["ingest"]
    print(f"load: {ingest['points_per_s']:.0f} points/s;", json.dumps(report["fixes"]))
    print("ack:", ", ".join(f"{k} {ms:.0f} ms" for k, ms in ingest["ack_ms"].items()))
    if not report["alerts"]:
        return
    spans = {
        "healthy": (plan.warm, plan.close),
        "down": (plan.close, plan.back),
        "back": (plan.back, plan.end),
    }
    by_slice = {it["slice"]: it["wait_ms"] for it in report["alerts"]["slices"]}
    for name, (start, end) in spans.items():
        waits_ms = capacity.Phase(name, start, end, []).waits_ms(by_slice)
        print(f"alerts, {name}, ms:", *map(round, waits_ms))
    print("routes at the end:", json.dumps(plan.status()["routes"]))


def count_delays(report: Any) -> dict[str, int]:
    slices = report["alerts"]["slices"] if report["alerts"] else []
    slow = [it for it in slices if it["wait_ms"] > capacity.ALERT_MS_MAX]
    return {
        "slices over 2 s": len(slow),
        "timely fixes late": report["ingest"]["late_with_time_to_spare"],
        "fixes given up": report["fixes"]["unsent"],
    }


def send(plan: Plan) -> bool:
    options, probes = plan.options, Probes(plan)
    status = plan.status("--wait=90")
    if not plan.is_backlog:
        print_pairs(plan, status)
    with (
        (options.folder / "bench.log").open("w") as log,
        ThreadPoolExecutor(len(plan.hosts)) as pool,
    ):
        gateways = [] if plan.is_backlog else itertools.chain(*options.zones[:-1])
        probing = pool.map(probes.send_through, gateways)
        load = subprocess.run(load_command(plan), stdout=log, stderr=log, check=False)
        list(probing)
    if not (options.folder / "report.json").exists():
        raise RuntimeError("`bench` ended without a report")
    report = json.loads((options.folder / "report.json").read_text())
    print_figures(plan, report)
    # Two machines that are down delay alerts and fixes, by design.
    faults = count_delays(report) if plan.is_backlog else probes.compare(report)
    faults["failure of bench, which bench.log explains"] = int(load.returncode != 0)
    if options.verify and options.host == options.senders[0]:
        print("before verify:", capacity.describe(faults) or "no fault")
        verify = subprocess.run(plan.command("verify"), check=False)
        faults["failure of verify"] = int(verify.returncode != 0)
    found = capacity.describe(faults)
    print(f"part {report['part']}:", f"DOES NOT HOLD: {found}" if found else "holds")
    return not found


def main() -> int:
    options, node = parse_options(), None
    # The lines are read while the run goes on, often from a file.
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        options.folder.mkdir(parents=True, exist_ok=True)
        os.environ["CONVOY_CA"] = str(options.keys / "ca.pem")
        os.environ["CONVOY_TOKEN"] = (options.keys / "tokens/admin").read_text().strip()
        plan = Plan(options)
        if options.host in options.senders:
            return 0 if send(plan) else 1
        node = Node(plan)
        node.play()
    except (RuntimeError, ValueError, OSError, subprocess.SubprocessError) as error:
        print(f"could not measure: {error}; see {options.folder}", file=sys.stderr)
    finally:
        if node:
            node.stop()
    return 2


if __name__ == "__main__":
    sys.exit(main())
