"""The small recorded town of run.py, beside two large recorded fleets, `convoy sim` and SOS presses.

python3 one_wave.py BINARY PORT FOLDER SECONDS VEHICLES STEP...

Each step waits for a close, and the steps go round until the time is up.
"""

import gc
import gzip
import json
import random
import shutil
import subprocess
import sys
import time
import uuid
from collections import defaultdict
from itertools import cycle, zip_longest
from pathlib import Path
from unittest.mock import patch

import check
from check_rows import RowCheck
from cluster import Cluster, Shape, Stuck, background, log
from readers import JSON, Readers
from rows import COLUMNS, Stored, as_csv, cells, parse
from scene import Scene
from verdicts import Verdicts

BINARY, FOLDER = sys.argv[1], Path(sys.argv[3])
PORT, SECONDS, VEHICLES = (int(sys.argv[it]) for it in (2, 4, 5))
URLS = [f"https://127.0.0.1:{PORT + it}" for it in range(3)]
presses: dict[str, float] = {}
arrivals: dict[str, float] = {}
children: list[subprocess.Popen[bytes]] = []


def spawn(name: str, *words: object) -> subprocess.Popen[bytes]:
    with (FOLDER / f"{name}.log").open("w") as file:
        children.append(
            subprocess.Popen(
                list(map(str, words)), stdout=file, stderr=file, env=cluster.client_env
            )
        )
    return children[-1]


def press(vehicle: str) -> None:
    at = cluster.now() - random.choice([0, 0, 100_000])
    row = {"vehicle": vehicle, "time": at, "lat": random.uniform(-40, -20), "lon": 20}
    body = json.dumps([row | {"alarm": "sos"}]).encode()
    headers = JSON | {"Idempotency-Key": uuid.uuid4().hex}
    for _ in range(2):
        while True:
            node = random.randrange(3)
            answer = cluster.ask(node, "/v1/positions", "POST", body, headers, 1)
            if answer.status == 200 and b"retry" not in answer.body:
                break
            time.sleep(0.1)
        presses.setdefault(vehicle, time.time())
        time.sleep(random.uniform(0, 8))


def press_on() -> None:
    while scene.left() > 5:
        background(press, f"sos-{uuid.uuid4().hex[:12]}")
        time.sleep(0.5)


def watch_webhook() -> None:
    read = 0
    while True:
        for message in scene.receiver.messages[read:]:
            read += 1
            arrivals.setdefault(message.headers["webhook-id"], time.time())
        time.sleep(0.05)


def check_presses() -> None:
    ids, delays = defaultdict(list), []
    for headers, body, _ in scene.receiver.messages:
        message = json.loads(body)
        if message["type"] == "guard.started":
            ids[message["data"]["vehicles"][0]].append(headers["webhook-id"])
    for vehicle, answered in presses.items():
        got = ids[vehicle]
        verdicts.expect("Sos", len(set(got)) == 1, "not under one ID", vehicle, got)
        verdicts.counts["SOS delivered again under its ID"] += len(got) > 1
        if got:
            delays.append((round(arrivals[got[0]] - answered, 1), round(answered)))
    verdicts.figures["slowest SOS"] = sorted(delays)[-8:]


def export(self: RowCheck, path: str, _: str) -> list[Stored]:
    """The town's rows of the whole export."""
    file = FOLDER / ("late.csv.gz" if "late" in path else "plain.csv.gz")
    while not file.exists():
        time.sleep(0.3)
    others = "^(post-|pipe-|sos-|[a-z][0-9][0-9-]*,)"
    command = f"zcat {file} | LC_ALL=C grep -Ev '{others}'"
    return parse(subprocess.check_output(command, shell=True))


def compare_with_reference(last: int) -> None:
    """`verify` skips the slices around an erasure, so this puts the erased rows back."""
    path = FOLDER / "input.csv.gz"
    shutil.copy(FOLDER / "plain.csv.gz", path)
    with gzip.open(path, "rt") as file:
        header = tuple(file.readline().strip().split(","))
    rows = [
        dict(zip(COLUMNS, cells(row), strict=True)) | {"received": at}
        for erasure in scene.erasures.values()
        for row, at in erasure.stored
    ]
    text = as_csv(header, (tuple(map(it.get, header)) for it in rows))
    with gzip.open(path, "ab") as file:
        file.write(text.partition(b"\n")[2])
    (FOLDER / "status.json").write_bytes(cluster.insist("/v1/status"))
    inputs = cluster.client("export", "--route-inputs").stdout
    (FOLDER / "inputs.jsonl").write_text(inputs)
    feed = cluster.client("alerts", "--warnings").stdout.splitlines()
    got = [it for it in feed if json.loads(it)["slice"] <= last]
    done = cluster.run(
        *("reference", str(path), "--warnings", f"--settings={FOLDER}/status.json"),
        *(f"--first-slice={cluster.first_slice}", f"--last-slice={last}"),
        f"--route-inputs={FOLDER}/inputs.jsonl",
    )
    log("reference", done.returncode, done.stderr[-600:])
    (FOLDER / "alerts.jsonl").write_text("\n".join(got))
    (FOLDER / "reference.jsonl").write_text(done.stdout)
    for a, b in zip_longest(got, done.stdout.splitlines()):
        verdicts.expect("Reference", a == b, "the feed and the reference differ", a, b)


def verify(_scene: Scene, _verdicts: Verdicts, _rows: object, last: int) -> None:
    if scene.erasures:
        return compare_with_reference(last)
    done = cluster.client("verify")
    log("verify", done.returncode, done.stdout[-900:], done.stderr[-900:])
    verdicts.expect("Verify", done.returncode == 0, "`convoy verify` fails")


class OwnTown(Cluster):
    def run(self, *words: str) -> subprocess.CompletedProcess[str]:
        """Keeps the town's IDs apart from those of the live `sim`."""
        done = super().run(*words)
        if words[0] == "sim":
            done.stdout = "\ntown-".join(done.stdout.splitlines())
        return done


def step(words: str) -> None:
    what, _, whom = words.partition(":")
    if what == "shards":
        return scene.reshard(int(whom))
    if what == "erase":
        return scene.erase(*victims.pop()) if victims else None
    leader = cluster.coordinator()
    other = random.choice([it for it in range(3) if it != leader])
    nodes = {"": [leader], "other": [other], "two": [leader, other], "all": [0, 1, 2]}
    time.sleep((5 + random.uniform(-1.4, 0.3) - time.time()) % 10)
    if what != "rest":
        scene.strike(
            what.replace("old", "roll back"), nodes[whom], len(nodes[whom]) == 1
        )


gc.disable()
FOLDER.mkdir()
# The town's checks would hold whole exports in memory, which the fleets make too large.
patch.object(RowCheck, "export", export).start()
patch.object(check, "check_reference", verify).start()
patch.object(Readers, "export_windows", lambda _: None).start()
shape = Shape(3, 1, 500, keys=True, memory_mib=1536, flags=("--duration-ms=40000",))
cluster, verdicts = OwnTown(BINARY, PORT, FOLDER, shape), Verdicts()
try:
    scene = Scene(cluster, PORT, SECONDS)
    scene.receiver.mended.set()
    victims = [scene.silence() for it in sys.argv[6:] * 2 if it == "erase"]
    start = (cluster.now() // 10_000 + 1) * 10_000
    fleet = Path(__file__).with_name("fleet.py")
    fleets = [
        spawn(
            way,
            sys.executable,
            fleet,
            BINARY,
            PORT,
            FOLDER,
            way,
            size,
            start,
            SECONDS - 10,
        )
        for way, size in (("post", 160_000), ("pipe", 120_000))
    ]
    sim = spawn(
        "sim",
        *(BINARY, "sim", "--url", ",".join(URLS), "--preset=peak", f"--seed={PORT}"),
        *(f"--vehicles={VEHICLES}", "--hot-spot=10000", "--jam=3000"),
        *(f"--duration-s={SECONDS}", "--duplicate-share=0", "--outage-s=40"),
        *("--outage-share=0.4", "--outage-after-s=90", "--backlog-s=12"),
    )
    background(press_on)
    background(watch_webhook)
    try:
        for words in cycle(sys.argv[6:]):
            if scene.left() < 15:
                break
            step(words)
    except Stuck as problem:
        verdicts.expect("Recovers", False, "stuck", scene.faults[-1:], problem)
    while not all((FOLDER / f"{it}.sent").exists() for it in ("post", "pipe")):
        time.sleep(0.3)
    log("sim exited with", sim.wait())
    scene.senders.stop()
    for node, name, *flags in ((0, "plain"), (1, "late", "--late")):
        spawn(
            name,
            BINARY,
            "export",
            "--url",
            URLS[node],
            "-o",
            FOLDER / f"{name}.csv.gz",
            *flags,
        )
    check.check(scene, verdicts)
    check_presses()
    for it in fleets:
        it.wait()
finally:
    cluster.close()
    for it in children:
        it.kill()
    for part in (verdicts.checks, verdicts.counts, verdicts.figures, verdicts.failures):
        log(dict(part))
    log(*verdicts.examples)
