#!/usr/bin/env python3
"""Sends the full load to every node of a large cluster, kills a machine, and then fails the coordinator.

    scripts/bench-large.py CONVOY [--nodes 1000] [--machines 30] [--coordinator kill|pause|cut] [--verify]

Each fault comes 50 ms before a close. A coordinator that is paused, or cut off with its whole machine, is
back after half of --fault-s. For a cut, each machine gets a network namespace and TLS. That needs root.

The machines are only names, unless --hosts lists real ones. Then run the script on each host, with the
same --start and its own --host. The first host sends the load and reports. Nodes take further options,
such as CONVOY_KEYS, from the environment.

It exits with 0 if every alert came within 2 s of its close, no fix that was sent a second before its close
was late, and the checks of `convoy bench` passed. It needs Linux and 32 cores, and takes 8 minutes.
"""

import argparse
import collections
import json
import math
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

WARM_UP_S = 30
ALERT_MS_MAX = 2000
# The clients' address, where machines have namespaces.
CLIENTS = "10.0.0.1"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("convoy", help="the binary to measure")
    add("--nodes", type=int, default=1000)
    add("--machines", type=int, default=30)
    add("--vehicles", type=int, default=2_000_000)
    add("--batch", type=int, default=100, help="fixes in a request (%(default)s)")
    add("--calm-s", type=int, default=300, help="before any fault (%(default)s)")
    add("--fault-s", type=int, default=40, help="after each fault (%(default)s)")
    add("--coordinator", choices=["kill", "pause", "cut"], default="kill")
    add("--verify", action="store_true", help="end with `convoy verify`")
    add("--hosts", type=lambda text: text.split(","), default=["127.0.0.1"])
    add("--host", default="127.0.0.1", help="which of --hosts this is")
    add("--start", type=int, help="when the load begins, in Unix seconds")
    add("--port", type=int, default=os.environ.get("PORT", "10000"), help="up to +2N")
    add("--keep", type=Path, help="keep the data and the logs in this folder")
    options = parser.parse_args()
    if options.coordinator == "cut" and options.hosts != ["127.0.0.1"]:
        parser.error("a cut needs all machines on this host")
    return options


def cpu_ms(pid: int) -> float:
    return 1000 * time.clock_gettime(~pid << 3 | 2)


class Network:
    """Machines on one bridge, each in a network namespace. The host's own network is left alone."""

    def __init__(self, machines: int) -> None:
        self.hosts = [f"10.0.{it // 250 + 1}.{it % 250 + 1}" for it in range(machines)]
        # A namespace lasts as long as a process in it, and `cat` ends with this script.
        self.holders = {
            host: subprocess.Popen(
                ["unshare", "--net", "sh", "-c", "echo; exec cat"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            for host in [CLIENTS, *self.hosts]
        }
        for holder in self.holders.values():
            assert holder.stdout
            if not holder.stdout.readline():
                raise RuntimeError("no network namespace can be made")
        self.ip(CLIENTS, "link add bridge type bridge")
        self.raise_link(CLIENTS, "bridge")
        for host in self.hosts:
            peer = f"peer name eth0 netns {self.holders[host].pid}"
            self.ip(CLIENTS, f"link add name to-{host} type veth {peer}")
            self.plug(host)
            self.raise_link(host, "eth0")

    def enter(self, host: str) -> list[str]:
        """The words that run a command there."""
        return ["nsenter", "--net", f"--target={self.holders[host].pid}"]

    def ip(self, host: str, words: str) -> None:
        subprocess.run([*self.enter(host), "ip", *words.split()], check=True)

    def raise_link(self, host: str, link: str) -> None:
        self.ip(host, "link set dev lo up")
        self.ip(host, f"address add {host}/16 dev {link}")
        self.ip(host, f"link set dev {link} up")

    def plug(self, host: str) -> None:
        self.ip(CLIENTS, f"link set dev to-{host} master bridge up")

    def unplug(self, host: str) -> None:
        """Its link stays up, so packets are lost without a word."""
        self.ip(CLIENTS, f"link set dev to-{host} nomaster")


class Cluster:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder = options, folder
        count = options.machines
        self.network = Network(count) if options.coordinator == "cut" else None
        hosts = self.network.hosts if self.network else options.hosts
        self.own_hosts = hosts if self.network else [options.host]
        cuts = [options.port + options.nodes * it // count for it in range(count + 1)]
        self.machines = [
            (hosts[it % len(hosts)], range(cuts[it], cuts[it + 1]))
            for it in range(count)
        ]
        self.urls = [f"{host}:{it}" for host, ports in self.machines for it in ports]
        scheme = "https" if self.network or "CONVOY_KEYS" in os.environ else "http"
        self.urls = [f"{scheme}://{url}" for url in self.urls]
        self.pids: dict[str, int] = {}

    def command(self, *words: str, host: str = CLIENTS) -> list[str]:
        entry = self.network.enter(host) if self.network else []
        return [*entry, self.options.convoy, *words]

    def run(self, *words: str, host: str = CLIENTS) -> str:
        command = self.command(*words, host=host)
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            raise RuntimeError(f"`convoy {words[0]}` failed: {done.stderr[-300:]}")
        return done.stdout

    def start(self) -> None:
        nodes, keys = self.options.nodes, self.folder / "keys"
        if self.network:
            self.run("keys", f"--out={keys}", *self.own_hosts)
            os.environ["CONVOY_CA"] = str(keys / "ca.pem")
            os.environ["CONVOY_TOKEN"] = (keys / "tokens/admin").read_text().strip()
        seeds = [f"{host}:{ports[0] + nodes}" for host, ports in self.machines[:3]]
        for number, (host, ports) in enumerate(self.machines):
            if host not in self.own_hosts:
                continue
            flags = (
                f"--machine=machine-{number:02} --host={host} --nodes={len(ports)} "
                f"--port={ports[0]} --peer-port={ports[0] + nodes} --seeds={','.join(seeds)} "
                f"--founding-nodes={nodes} --cores=1 --memory=512MiB --wait=0"
            )
            if self.network:
                flags += f" --keys={keys}/hosts/{host}"
            data = f"--data={self.folder}/m{number}"
            table = self.run("up", data, *flags.split(), host=host)
            for url, pid in re.findall(r"(http\S+)\D+(\d+)", table):
                self.pids[url] = int(pid)

    def stop(self) -> None:
        for url in list(self.pids):
            self.kill(url)

    def kill(self, url: str) -> None:
        if url in self.pids and Path(f"/proc/{self.pids[url]}").exists():
            os.kill(self.pids.pop(url), signal.SIGKILL)

    def status(self, *flags: str) -> Any:
        some = ",".join(self.urls[:: len(self.urls) // 4])
        return json.loads(self.run("status", "--json", f"--url={some}", *flags))

    def measure(self, seconds: int) -> None:
        """Prints the CPU that the nodes take, by their roles."""
        before = {url: cpu_ms(pid) for url, pid in self.pids.items()}
        time.sleep(seconds)
        rates = {it: (cpu_ms(self.pids[it]) - before[it]) / seconds for it in before}
        status, by_role = self.status(), collections.defaultdict(list)
        roles = {it: "followers" for log in status["replicas"] for it in log["wanted"]}
        roles |= {log["leader"]: "leaders" for log in status["replicas"]}
        roles[status["coordinator"]] = "coordinator"
        for node in status["nodes"]:
            if node["url"] in rates:
                by_role[roles.get(node["address"], "others")].append(rates[node["url"]])
        print(
            f"{status['active_shards']} shards, {sum(rates.values()) / 1000:.1f} cores"
        )
        for role, all_ms in sorted(by_role.items()):
            median, most = statistics.median(all_ms), max(all_ms)
            print(f"  {len(all_ms)} {role}: median {median:.0f} ms/s, most {most:.0f}")

    def kill_machine(self) -> None:
        """The one that leads the most logs, of those that share none with the coordinator."""
        status = self.status()
        machines = {node["address"]: node["machine"] for node in status["nodes"]}
        leads = [machines[log["leader"]] for log in status["replicas"] if log["leader"]]
        teams = [log["wanted"] for log in status["replicas"]]
        near = {it for team in teams if status["coordinator"] in team for it in team}
        others = set(leads) - {machines[it] for it in near}
        victim = max(sorted(others), key=leads.count)
        sleep_until_close(status)
        for node in status["nodes"]:
            if node["machine"] == victim:
                self.kill(node["url"])

    def fail_coordinator(self) -> None:
        status, away_s = self.status(), self.options.fault_s / 2
        address = status["coordinator"]
        url = next(it["url"] for it in status["nodes"] if it["address"] == address)
        sleep_until_close(status)
        if self.options.coordinator == "kill":
            self.kill(url)
        elif self.network:
            host = address.rpartition(":")[0]
            self.network.unplug(host)
            time.sleep(away_s)
            self.network.plug(host)
        elif url in self.pids:
            os.kill(self.pids[url], signal.SIGSTOP)
            time.sleep(away_s)
            os.kill(self.pids[url], signal.SIGCONT)

    def print_warnings(self) -> None:
        counts: collections.Counter[str] = collections.Counter()
        for log in self.folder.glob("m*/*.log"):
            pattern = r"(?:WARN|ERROR) +(.{1,70}?)(?= \w+=|$)"
            counts.update(re.findall(pattern, log.read_text(), re.MULTILINE))
        for text, count in counts.most_common(5):
            print(f"logged {count} times: {text}")


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def sleep_until_close(status: Any) -> None:
    """Until 50 ms before the next."""
    settings = status["charter"]["settings"]
    early_ms = settings["lateness_ms"] - 50 - 1000 * time.time()
    time.sleep(early_ms % settings["slice_ms"] / 1000)


def judge(report: Any, calm_slices: int) -> bool:
    waits = [round(it["wait_ms"]) for it in report["alerts"]["slices"]]
    calm, after, ingest = waits[:calm_slices], waits[calm_slices:], report["ingest"]
    print("alerts, ms:", *calm, "| after the first fault:", *after)
    print("fixes:", *(f"{it} {name}," for name, it in report["fixes"].items() if it))
    print("ack, ms:", *(f"{name} {it:.0f}" for name, it in ingest["ack_ms"].items()))
    print(f"timely but late: {ingest['late_with_time_to_spare']}")
    return max(waits) <= ALERT_MS_MAX and not ingest["late_with_time_to_spare"]


def measure(cluster: Cluster) -> bool:
    options, began = cluster.options, time.time()
    is_first, report = options.host == options.hosts[0], cluster.folder / "report.json"
    cluster.start()
    if is_first:
        while subprocess.call(
            cluster.command("admin", "init", f"--url={cluster.urls[0]}")
        ):
            if time.time() > began + 120:
                raise RuntimeError("the seeds do not answer")
            time.sleep(1)
    settings = cluster.status("--wait=150")["charter"]["settings"]
    print(f"whole after {time.time() - began:.0f} s")
    start = options.start or int(time.time()) + 10
    death = start + options.calm_s
    duration_s = options.calm_s + 2 * options.fault_s - WARM_UP_S
    # `bench` reads the alerts from the first three, which must not fail together.
    firsts = cluster.urls[:: math.ceil(options.nodes / 3)]
    urls = firsts + [it for it in cluster.urls if it not in firsts]
    flags = (
        f"--preset=peak --url={','.join(urls)} --vehicles={options.vehicles} "
        f"--batch={options.batch} --in-flight=32768 --late-s-max=44 --start={start} "
        f"--warm-up-s={WARM_UP_S} --duration-s={duration_s}"
    ).split()
    command = cluster.command("bench", f"--report={report}", *flags)
    with (
        (cluster.folder / "bench.log").open("w") as log,
        subprocess.Popen(
            command if is_first else "true", stdout=log, stderr=log
        ) as load,
    ):
        try:
            sleep_until(death - 35)
            cluster.measure(30)
            sleep_until(death)
            cluster.kill_machine()
            struck_ms = 1000 * time.time() - settings["lateness_ms"]
            sleep_until(death + options.fault_s)
            cluster.fail_coordinator()
            if not is_first:
                print("interrupt this script once the first host has reported")
                signal.pause()
            load.wait()
        finally:
            load.kill()
            cluster.print_warnings()
    if load.returncode:
        print((cluster.folder / "bench.log").read_text()[-300:])
    found = json.loads(report.read_text())
    first_struck = round(struck_ms / settings["slice_ms"]) - 1
    is_prompt = judge(found, first_struck - found["alerts"]["slices"][0]["slice"])
    if options.verify:
        began = time.time()
        # It compares the feed of each node that it is given, one after another.
        some = list(cluster.pids)[:: max(1, len(cluster.pids) // 8)]
        print(cluster.run("verify", f"--url={','.join(some)}"), end="")
        print(f"verify took {time.time() - began:.0f} s")
    return is_prompt and not load.returncode


def main() -> int:
    options = parse_options()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(options, options.keep or Path(folder))
        try:
            return 0 if measure(cluster) else 1
        finally:
            cluster.stop()
            time.sleep(1)


if __name__ == "__main__":
    sys.exit(main())
