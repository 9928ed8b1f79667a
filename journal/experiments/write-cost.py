"""What a point costs on three nodes with TLS, by thread. See ../write-path.md.

    PORT=7700 write-cost.py CONVOY VEHICLES WARM_UP_S SECONDS [BENCH FLAG...]

With eight cores or more, each node is pinned to two. $PERF names a file for a profile of the nodes.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

CONVOY, PORT = sys.argv[1], int(os.environ["PORT"])
VEHICLES, WARM_UP_S, SECONDS = map(int, sys.argv[2:5])
CORES = sorted(os.sched_getaffinity(0))
children: list[subprocess.Popen[bytes]] = []


def start(work: Path, words: str, cores: list[int]) -> None:
    pinned = ",".join(map(str, cores if len(CORES) >= 8 else CORES))
    with open(work / f"{len(children)}.log", "w") as log:
        command = ["taskset", "-c", pinned, CONVOY, *words.split()]
        children.append(subprocess.Popen(command, stdout=log, stderr=log))


def usage() -> dict[tuple[str, str], tuple[int, int]]:
    """By thread: its nanoseconds of CPU, and how often it has gone to sleep."""
    threads = {}
    for node in children[:3]:
        cpu_ns = time.clock_gettime_ns(~node.pid << 3 | 2)
        threads["all", str(node.pid)] = (cpu_ns, 0)
        for task in Path(f"/proc/{node.pid}/task").iterdir():
            try:
                status = (task / "status").read_text()
                cpu_ns = int((task / "schedstat").read_text().split()[0])
            except OSError:
                continue
            sleeps = status.split("\nvoluntary_ctxt_switches:")[1].split()[0]
            threads[status.split()[1].split("-")[0], task.name] = (cpu_ns, int(sleeps))
    return threads


def measure(work: Path) -> None:
    keys = [CONVOY, "keys", "localhost", "--out", f"{work}/keys"]
    subprocess.run(keys, check=True, capture_output=True)
    os.environ["CONVOY_TOKEN"] = (work / "keys/tokens/admin").read_text().strip()
    os.environ.update(CONVOY_CA=f"{work}/keys/ca.pem", CONVOY_AUTO_INIT="true")
    seeds = [f"127.0.0.1:{PORT + 50 + i}" for i in range(3)]
    urls = ",".join(f"https://127.0.0.1:{PORT + i}" for i in range(3))
    for i, seed in enumerate(seeds):
        words = (
            f"node --cores 2 --machine m{i} --memory 6553MiB --data {work}/data-{i} "
            f"--keys {work}/keys/hosts/localhost --listen 127.0.0.1:{PORT + i} "
            f"--peer-listen {seed} --seeds {','.join(seeds)}"
        )
        start(work, words, CORES[2 * i : 2 * i + 2])
    whole = [CONVOY, "status", "--wait", "60", "--url", urls]
    subprocess.run(whole, check=True, capture_output=True)
    words = (
        f"bench --preset peak --vehicles {VEHICLES} --late-s-max 44 --url {urls} "
        f"--warm-up-s {WARM_UP_S} --duration-s {SECONDS} --report {work}/report.json "
    )
    start(work, words + " ".join(sys.argv[5:]), CORES[6:])
    while "warming up" not in (log := (work / "3.log").read_text()):
        assert children[3].poll() is None, log
        time.sleep(0.1)
    time.sleep(WARM_UP_S)
    if "PERF" in os.environ:
        pids = ",".join(str(node.pid) for node in children[:3])
        words = f"perf record -q -F 999 -e cpu-clock -p {pids} -o {os.environ['PERF']}"
        children.append(subprocess.Popen([*words.split(), "sleep", str(SECONDS - 2)]))
    before = usage()
    time.sleep(SECONDS)
    cpu_ns, sleeps = Counter[str](), Counter[str]()
    for thread, (ns, count) in usage().items():
        cpu_ns[thread[0]] += ns - before.get(thread, (0, 0))[0]
        sleeps[thread[0]] += count - before.get(thread, (0, 0))[1]
    pages = [
        Path(f"/proc/{it.pid}/statm").read_text().split()[1] for it in children[:3]
    ]
    children[3].wait()
    report = json.loads((work / "report.json").read_text())
    ingest = report["ingest"]
    points = ingest["points_per_s"] * SECONDS
    for name, ns in cpu_ns.most_common(7):
        rate = sleeps[name] / SECONDS / 3
        print(f"{name:10}{ns / points:6.0f} ns a point, {rate:5.0f} sleeps/s a node")
    slowest_ms = max((it["wait_ms"] for it in report["alerts"]["slices"]), default=0)
    print(f"{points / SECONDS:.0f} points/s, ack {ingest['ack_ms']}")
    print(f"slowest alert {slowest_ms} ms, MiB {[int(it) >> 8 for it in pages]}")


with tempfile.TemporaryDirectory() as folder:
    try:
        measure(Path(folder))
    finally:
        for child in children:
            child.kill()
            child.wait()
