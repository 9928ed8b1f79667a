"""Records mixed, dirty traffic while nodes fail and shards move, and judges the record.

python3 mixed.py BINARY STORY SEED PORT FOLDER [SECONDS]
"""

import base64
import gzip
import hashlib
import hmac
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import quote

from cluster import Cluster, Shape, Stuck, background, log
from mixed_fleet import Row, Sender, drive, flood, make_fleet
from mixed_judge import judge_rows, ms_of, shell
from verdicts import Verdicts

SINGLE = ["kill", "pause", "empty", "old", "term", "split", "merge"]
MOVES = [*SINGLE, "drain", "cut", "all"]


@dataclass
class Story:
    shape: Shape
    seconds: int
    faults: list[str]
    flood_s: int = 0


STORIES = {
    # At real speed, for the promises of time. Few shards make each hold several buckets of slots.
    "real": Story(
        Shape(4, 1, 120_000, keys=True, memory_mib=1024, flags=("--shards=3",)),
        300,
        [*SINGLE, "drain", "all"],
    ),
    # Over 50 minutes of the cluster's time, so that young files are merged into history.
    "long": Story(
        Shape(4, 10, 8000, relays=True, memory_mib=768, flags=("--shards=3",)),
        330,
        MOVES,
    ),
    "erase": Story(
        Shape(4, 10, 8000, relays=True, memory_mib=768, flags=("--shards=3",)),
        330,
        [*MOVES, "erase", "erase", "two"],
    ),
    # Leads go back and forth between running nodes.
    "leads": Story(
        Shape(3, 1, 5000, keys=True, memory_mib=384), 200, ["pause", "pause", "term"]
    ),
    "flood": Story(
        Shape(3, 1, 30_000, keys=True, memory_mib=384),
        150,
        ["kill", "pause", "old", "empty"],
        40,
    ),
}


class Run:
    def __init__(self, cluster: Cluster, story: Story, seed: int) -> None:
        self.cluster, self.story, self.seed, self.folder = (
            cluster,
            story,
            seed,
            cluster.folder,
        )
        self.rng, self.verdicts = random.Random(seed), Verdicts()
        self.fleet = make_fleet(seed, story.shape.vehicles)
        self.usable = multiprocessing.Array("b", [1] * story.shape.nodes, lock=False)
        self.over, self.flooding = multiprocessing.Event(), multiprocessing.Event()
        self.is_reading, self.shards, self.secret = True, 3, b""
        self.spans: list[tuple[float, float, list[int]]] = []
        self.overload = (0.0, 0.0)
        self.feeds: dict[int, list[Any]] = defaultdict(list)
        self.seen_at: dict[tuple[int, int], float] = {}
        self.presses: dict[tuple[str, int], float] = {}
        self.recoveries: list[float] = []
        self.probes: list[tuple[float, float]] = []
        self.hooks: list[tuple[float, str, Any]] = []
        self.snapshots: list[tuple[str, int]] = []
        self.erased: set[str] = set()
        self.followed_ms = 0

    def nodes(self) -> list[int]:
        return [
            it for it in self.cluster.members if self.usable[it]
        ] or self.cluster.members

    def mark(self, nodes: list[int]) -> None:
        self.cluster.faulty = set(nodes)
        for node in self.cluster.members:
            self.usable[node] = node not in nodes

    def whole(self) -> None:
        """For minutes after a flood, status rightly says that the cluster is full. Then current copies will do."""
        if not self.flooding.is_set():
            return self.cluster.whole()
        for _ in range(180):
            time.sleep(0.5)
            if all(
                self.cluster.ask(it, "/readyz").status == 200
                for it in self.cluster.members
            ):
                logs = self.cluster.get("/v1/status")["replicas"]
                if all(len(it["current"]) == 3 for it in logs):
                    return log("current")
        raise Stuck("copies are not current after 90 s")

    def read(self, reader: int) -> None:
        """Each node has a reader. One more asks a random node each time, and for triage's events too."""
        cursor, roams = (
            str(self.cluster.first_slice - 1),
            reader not in self.cluster.members,
        )
        while self.is_reading:
            node = random.choice(self.nodes()) if roams else reader
            query = f"after={cursor}&wait=1&limit=5000" + "&triage=true" * roams
            answer = self.cluster.ask(node, f"/v1/alerts?{query}")
            if answer.status != 200:
                self.verdicts.expect(
                    "Once", answer.status in (-1, 0, 429, 503), "refused", answer
                )
                time.sleep(0.1)
                continue
            now, page = time.time(), json.loads(answer.body)
            self.feeds[reader] += page["events"]
            whole = int(page["next"].split(".")[0]) - ("." in page["next"])
            for number in range(int(cursor.split(".")[0]), whole + 1):
                self.seen_at.setdefault((reader, number), now)
            cursor = page["next"]

    def listen(self) -> None:
        run = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                now, body = (
                    time.time(),
                    self.rfile.read(int(self.headers["Content-Length"])),
                )
                name, stamp = (
                    self.headers["webhook-id"],
                    self.headers["webhook-timestamp"],
                )
                mac = hmac.digest(
                    run.secret, f"{name}.{stamp}.".encode() + body, "sha256"
                )
                is_signed = (
                    base64.b64encode(mac).decode() in self.headers["webhook-signature"]
                )
                run.verdicts.expect("Delivered", is_signed, "unsigned", name)
                run.hooks.append((now, name, json.loads(body)))
                self.send_response(204)
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        port = self.cluster.port + 70
        background(ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever)
        hook = json.dumps({"url": f"http://127.0.0.1:{port}/"}).encode()
        answer = self.cluster.ask(
            0, "/v1/webhooks/pager", "PUT", hook, {"Content-Type": "application/json"}
        )
        self.secret = base64.b64decode(
            json.loads(answer.body)["secret"].removeprefix("whsec_")
        )

    def press_and_probe(self) -> None:
        """Two presses a second, of new and known vehicles. A third are late, and each goes twice under one key."""
        sender = Sender(self.cluster, "presses", self.nodes)

        def press(number: int) -> None:
            vehicle = f"sos-{number % 40 if number % 2 else number}"
            second = self.cluster.now() // 1000 - 70 * (number % 3 == 0)
            row = Row(
                vehicle,
                second * 1000,
                480_000_000 + number * 50_000,
                90_000_000,
                alarm="sos",
            )
            self.presses[vehicle, second] = sender.send([row], copies=2)

        def probe(time_ms: int) -> None:
            began = time.time()
            rows = [
                Row(f"probe-{it}", time_ms, 470_000_000 + it * 10**5, 90_000_000)
                for it in range(60)
            ]
            self.probes.append((began, sender.send(rows, timeout=1)))

        with ThreadPoolExecutor(64) as pool:
            for number in itertools.takewhile(
                lambda _: not self.over.is_set(), itertools.count()
            ):
                pool.submit(press, number)
                pool.submit(probe, self.cluster.now())
                time.sleep(0.5)
            sender.give_up_at = time.time() + 30
        sender.close()

    def export(self, name: str, *words: str) -> bool:
        done = self.cluster.client(
            "export", "-o", str(self.folder / "export.csv"), *words
        )
        if done.returncode:
            log("export failed:", done.stderr[-300:])
            self.verdicts.counts["exports that failed"] += 1
            return False
        shell(
            f"tail -n +2 export.csv | tr -d '\"' | sort -S 300M > {name}; rm export.csv",
            self.folder,
        )
        return True

    def snapshot(self) -> None:
        """Exports under load and faults. A window that has passed is final, so each must equal the last export."""
        while not self.over.wait(self.story.seconds / 5.5):
            until_ms, name = (
                self.cluster.now() - 1000,
                f"snapshot-{len(self.snapshots)}.csv",
            )
            if self.export(name, "--until", str(until_ms)):
                shell(f"gzip -1 {name}", self.folder)
                self.snapshots.append((name + ".gz", until_ms))
                log(name, self.forms())

    def follow(self) -> None:
        """Exports consecutive windows that end at the present. Together they must hold every fix once."""
        while not self.over.wait(4):
            until_ms = self.cluster.now()
            path = f"/v1/export?from={self.followed_ms}&until={until_ms}"
            answer = self.cluster.ask(random.choice(self.nodes()), path, timeout=20)
            self.verdicts.counts[f"windows {answer.status}"] += 1
            if answer.status == 200:
                with (self.folder / "windows.gz").open("ab") as file:
                    file.write(
                        gzip.compress(
                            answer.body.split(b"\n", 1)[1].replace(b'"', b""), 1
                        )
                    )
                self.followed_ms = until_ms

    def forms(self) -> Counter[str]:
        """Counts the archive's young and merged files, on all copies."""
        names = [name for _, _, names in os.walk(self.folder) for name in names]
        return Counter(
            it.split("-")[0] for it in names if it.startswith(("fixes-", "merged-"))
        )

    def erase(self) -> None:
        """Keeps some vehicles' rows for the reference, once they have stopped, and erases them."""
        names = [
            f"erased-{it}"
            for it in range(len(self.erased), min(40, len(self.erased) + 3))
        ]
        for name in names:
            (self.folder / "stops" / name).touch()
        time.sleep(3)
        for name in names:
            rows = self.cluster.insist(f"/v1/export?vehicle={name}").split(b"\n", 1)[1]
            with (self.folder / "erased.csv").open("ab") as file:
                file.write(rows)
            self.cluster.admin("erase", name)
            self.erased.add(name)
            left = self.cluster.insist(f"/v1/export?vehicle={name}&late=true")
            self.verdicts.expect(
                "erasure", left.count(b"\n") == 1, "exported after the order", name
            )

    def strike(self, fault: str) -> None:
        cluster, rng = self.cluster, self.rng
        self.verdicts.counts[f"fault {fault}"] += 1
        drained = rng.choice(cluster.members)
        match fault:
            case "split" | "merge":
                self.shards = (
                    self.shards + rng.randint(1, 3)
                    if fault == "split"
                    else max(2, self.shards - rng.randint(1, 3))
                )
                cluster.admin("shards", str(self.shards))
            case "drain":
                cluster.admin("drain", cluster.address(drained))
            case "erase":
                self.erase()
        # An order meets a fault while it is being carried out.
        blow = (
            rng.choice(["kill", "pause", "old"])
            if fault in ("split", "merge", "drain", "erase")
            else fault
        )
        node = (
            cluster.coordinator() if rng.random() < 0.5 else rng.choice(cluster.members)
        )
        nodes = {"all": cluster.members, "two": rng.sample(cluster.members, 2)}.get(
            blow, [node]
        )
        copy = self.folder / "old-disk"
        if blow == "old":
            cluster.signal(nodes, signal.SIGSTOP)
            began = time.time()
            shutil.copytree(cluster.disk(node), copy)
            cluster.signal(nodes, signal.SIGCONT)
            self.spans.append((began, time.time() + 1, nodes))
            time.sleep(rng.uniform(2, 7))
        close = (cluster.now() - 5000) // 10_000 * 10_000 + 15_000
        time.sleep(max(0, cluster.real(close) + rng.uniform(-0.6, 0.5) - time.time()))
        log("fault", fault, blow, nodes)
        self.verdicts.counts[f"blow {blow}"] += 1
        began = time.time()
        match blow:
            case "pause":
                cluster.signal(nodes, signal.SIGSTOP)
            case "cut":
                cluster.cut(nodes, True, rng.random() < 0.5)
            case _:
                cluster.kill(nodes, gently=blow == "term")
        # The senders notice late, so that some requests meet the faulty node.
        time.sleep(0.4)
        self.mark(nodes)
        if blow in ("empty", "old"):
            shutil.rmtree(cluster.disk(node))
        if blow == "old":
            copy.rename(cluster.disk(node))
        time.sleep(rng.uniform(0.5, 2 if len(nodes) > 1 else 7))
        cluster.mend()
        for it in nodes:
            if it not in cluster.processes:
                cluster.start(it)
        ended = time.time()
        self.mark([])
        self.whole()
        self.recoveries.append(round(time.time() - ended, 1))
        self.spans.append((began, time.time(), nodes))
        if fault == "drain":
            cluster.admin("undrain", cluster.address(drained))

    def load(self) -> None:
        cluster, story, stops = self.cluster, self.story, self.folder / "stops"
        stops.mkdir()
        self.followed_ms = cluster.now() - 60_000
        (self.folder / "erased.csv").touch()
        tags = "".join(
            f"{it.vehicle},o{at % 3},{str(at % 2 == 0).lower()}\n"
            for at, it in enumerate(self.fleet[::23])
        )
        answer = cluster.ask(
            0,
            "/v1/tags",
            "POST",
            f"vehicle,owner,watched\n{tags}".encode(),
            {"Content-Type": "text/csv"},
            20,
        )
        assert answer.status == 200, answer
        works = [
            lambda part=part: drive(
                Sender(cluster, f"fleet-{part}", self.nodes),
                self.fleet[part::2],
                self.seed + part,
                self.over.is_set,
                stops,
            )
            for part in range(2)
        ]
        senders = [multiprocessing.Process(target=it, daemon=True) for it in works]
        if story.flood_s:
            words = (
                Sender(cluster, "flood", self.nodes, "flood"),
                story.flood_s,
                self.flooding.is_set,
            )
            senders.append(
                multiprocessing.Process(target=flood, args=words, daemon=True)
            )
        for sender in senders:
            sender.start()
        self.listen()
        for reader in range(len(cluster.members) + 1):
            background(self.read, reader)
        threads = [
            background(self.press_and_probe),
            background(self.snapshot),
            background(self.follow),
        ]
        end = time.time() + story.seconds
        deck: list[str] = []
        time.sleep(10)
        while time.time() < end - 12:
            if (
                story.flood_s
                and time.time() > end - story.seconds + 55
                and not self.flooding.is_set()
            ):
                self.flooding.set()
                # The cluster stays full of the flood's vehicles to the end.
                self.overload = (time.time(), end + 60)
            deck = deck or self.rng.sample(story.faults, len(story.faults))
            self.strike(deck.pop())
            time.sleep(self.rng.uniform(0, 3))
        time.sleep(max(0, end - time.time()))
        self.over.set()
        for sender in senders:
            sender.join()
            assert sender.exitcode == 0
        for thread in threads:
            thread.join()

    def is_grave(self, began: float, ended: float) -> bool:
        return any(
            len(nodes) > 1 and a <= ended and began <= b for a, b, nodes in self.spans
        )

    def judge_events(self) -> None:
        cluster, expect, figures = (
            self.cluster,
            self.verdicts.expect,
            self.verdicts.figures,
        )
        status = cluster.get("/v1/status")
        last = status["published"]
        # Triage may be behind the other events.
        deadline = time.time() + 150
        readers = range(len(cluster.members) + 1)
        while time.time() < deadline and any(
            (it, last) not in self.seen_at for it in readers
        ):
            time.sleep(0.5)
        time.sleep(2)
        self.is_reading = False
        feeds = {
            reader: [it for it in feed if it["slice"] <= last]
            for reader, feed in self.feeds.items()
        }
        (self.folder / "status.json").write_text(json.dumps(status))
        shell(
            "(echo vehicle,time,lat,lon,received,speed,heading,alarm; cat plain.csv erased.csv) > input.csv",
            self.folder,
        )
        bounds = [f"--first-slice={cluster.first_slice}", f"--last-slice={last}"]
        done = cluster.run(
            "reference",
            f"{self.folder}/input.csv",
            f"--settings={self.folder}/status.json",
            *bounds,
        )
        done.check_returncode()
        (self.folder / "input.csv").unlink()
        reference = [json.loads(it) for it in done.stdout.splitlines()]
        for node in cluster.members:
            differing = [
                it
                for it in itertools.zip_longest(feeds[node], reference)
                if it[0] != it[1]
            ]
            expect(
                "Reference",
                not differing,
                "a node's reader differs",
                node,
                len(differing),
                differing[:1],
            )
        again = [
            json.loads(it)
            for it in cluster.client("alerts", "--triage").stdout.splitlines()
        ]
        roamed = feeds[len(cluster.members)]
        (self.folder / "roamed.json").write_text(json.dumps([last, roamed, again]))
        expect(
            "Once",
            roamed == [it for it in again if it["slice"] <= last],
            "triage's feed has changed",
            len(roamed),
        )
        figures["events"] = Counter(it["type"] for it in roamed)
        figures["reasons"] = Counter(
            it.get("concern") or it.get("reason")
            for it in roamed
            if it["type"] in ("alert.raised", "guard.started")
        )
        lives = Counter(
            (it["id"], it["type"])
            for it in reference
            if it["type"] in ("group.started", "group.ended")
        )
        for (name, _), count in lives.items():
            expect(
                "Once",
                count == 1 and lives[name, "group.started"] == 1,
                "a group's life",
                name,
            )
        starts = [it for it in feeds[0] if it["type"] == "group.started"]
        planted = Counter(
            pack
            for it in starts
            for pack in {
                name.rsplit("-", 1)[0]
                for name in it["vehicles"]
                if name.startswith("planted")
            }
        )
        figures["starts of planted packs"] = dict(planted)
        hooked = {
            it["data"]["id"] for _, _, it in self.hooks if it["type"] == "group.started"
        }
        for start in starts:
            if start["kind"] == "convoy":
                expect(
                    "Delivered",
                    start["id"] in hooked,
                    "a convoy is missing",
                    start["id"],
                )
        delays = []
        for (reader, number), seen in self.seen_at.items():
            close = cluster.real(number * 10_000 + 55_000)
            if number < cluster.first_slice or number > last:
                continue
            expect("NotEarly", seen >= close, "early", number, close - seen)
            is_struck = any(
                reader in nodes and a <= seen and close <= b
                for a, b, nodes in self.spans
            )
            if (
                reader in cluster.members
                and not is_struck
                and not self.is_grave(close, seen)
            ):
                delays.append(round(seen - close, 2))
                expect(
                    "AlertTime",
                    seen - close <= 10,
                    "late",
                    reader,
                    time.ctime(close),
                    seen - close,
                )
        figures["alerts: median, worst s"] = (
            sorted(delays)[len(delays) // 2],
            max(delays),
        )

    def judge_presses(self) -> None:
        expect, figures = self.verdicts.expect, self.verdicts.figures
        pages: defaultdict[tuple[str, int], list[tuple[float, str]]] = defaultdict(list)
        for at, name, message in self.hooks:
            vehicle = message["data"].get("vehicle", "")
            if message["type"] == "guard.started" and vehicle.startswith("sos-"):
                pages[
                    vehicle,
                    int(datetime.fromisoformat(message["timestamp"]).timestamp()),
                ].append((at, name))
        (self.folder / "pages.txt").write_text(
            "".join(
                f"{at:.2f} {it} {pages.get(it)}\n" for it, at in self.presses.items()
            )
        )
        expect(
            "SosTime",
            pages.keys() <= self.presses.keys(),
            "invented",
            pages.keys() - self.presses.keys(),
        )
        delays = []
        for press, answered in self.presses.items():
            got = pages[press]
            expect(
                "SOS once",
                len({name for _, name in got}) == 1,
                "not under one ID",
                press,
                got,
            )
            if got and not self.is_grave(answered, got[0][0]):
                delays.append(round(got[0][0] - answered, 2))
                expect(
                    "SosTime",
                    delays[-1] <= 2,
                    "late",
                    press,
                    time.ctime(answered),
                    delays[-1],
                )
        figures["SOS: median, worst s"] = sorted(delays)[len(delays) // 2], max(delays)
        figures["SOS delivered again"] = sum(len(it) > 1 for it in pages.values())
        waits = []
        for began, ended in self.probes:
            if not self.is_grave(began, ended):
                waits.append(round(ended - began, 2))
                if not self.overload[0] <= ended <= self.overload[1]:
                    expect(
                        "IngestTime",
                        waits[-1] <= 3,
                        "stalled",
                        time.ctime(began),
                        waits[-1],
                    )
        figures["probe: worst s"] = max(waits)

    def judge_exports(self) -> None:
        cluster, folder, expect = self.cluster, self.folder, self.verdicts.expect
        gone = "|".join(self.erased) or "none"
        shell("zcat windows.gz | sort -S 300M | gzip -1 > all-windows.gz", folder)
        for name, until_ms in [*self.snapshots, ("all-windows.gz", self.followed_ms)]:
            window = f"awk -F, '$5 < {(until_ms - 0.5) / 1000:.4f}' plain.csv"
            differing = shell(
                f"comm -3 <(zcat {name} | grep -avE '^({gone}),') <({window}) | sed -n 1,5p",
                folder,
            )
            expect(
                "snapshots",
                not differing,
                "differs from the last export",
                name,
                differing,
            )
        # These reads rely on the order of IDs in each file.
        sample = {it.vehicle for it in self.rng.sample(self.fleet, 250)}
        tracks = defaultdict(list)
        with (folder / "plain.csv").open() as file:
            for line in file:
                if (vehicle := line[: line.index(",")]) in sample:
                    tracks[vehicle].append(line[:-1])
        for vehicle in sample:
            got = (
                cluster.insist(f"/v1/export?vehicle={quote(vehicle)}")
                .decode()
                .replace('"', "")
                .splitlines()[1:]
            )
            expect(
                "one vehicle",
                sorted(got) == tracks[vehicle],
                "differs",
                vehicle,
                len(got),
                len(tracks[vehicle]),
            )
            if got and self.rng.random() < 0.3:
                a, b = sorted(
                    ms_of(self.rng.choice(got).split(",")[1]) for _ in range(2)
                )
                part = cluster.insist(
                    f"/v1/export?vehicle={quote(vehicle)}&by=time&from={a}&until={b + 1}"
                )
                due = [
                    it for it in tracks[vehicle] if a <= ms_of(it.split(",")[1]) <= b
                ]
                expect(
                    "one vehicle",
                    sorted(part.decode().replace('"', "").splitlines()[1:]) == due,
                    "a window differs",
                    vehicle,
                    a,
                    b,
                )

    def judge_copies(self) -> None:
        """Copies of a file must have the same bytes, and a restart of all must change no export."""
        cluster, folder, expect = self.cluster, self.folder, self.verdicts.expect
        cluster.kill(cluster.members)
        self.verdicts.figures["files"] = self.forms()
        digests = defaultdict(set)
        # A name ends in the file's checksum, so only its start tells which are copies. An erasure leaves versions.
        for path in folder.glob("n?/data/**/fixes-*") if not self.erased else []:
            number = path.parent.name.removeprefix("group-").split("-")[0]
            digests[number, path.name.split(".")[0]].add(
                hashlib.sha256(path.read_bytes()).digest()
            )
        for name, found in digests.items():
            expect("copies", len(found) == 1, "differ", name)
        for node in cluster.members:
            cluster.start(node)
        self.whole()
        down = [cluster.coordinator()]
        cluster.kill(down)
        self.mark(down)
        assert self.export("again.csv", "--late")
        differing = shell(
            "comm -3 again.csv <(sort -m plain.csv late.csv) | sed -n 1,5p; rm again.csv",
            folder,
        )
        expect("restart", not differing, "the export has changed", differing)

    def judge(self) -> None:
        cluster, folder, verdicts = self.cluster, self.folder, self.verdicts
        self.whole()
        assert self.export("plain.csv") and self.export("all.csv", "--late")
        missing = shell(
            "comm -23 plain.csv all.csv | sed -n 1,5p; comm -13 plain.csv all.csv > late.csv; rm all.csv",
            folder,
        )
        verdicts.expect(
            "Durable", not missing, "not in the export with late rows", missing
        )
        shell("sort -S 500M *.record > record.sorted; rm *.record", folder)
        answers = sum(
            (Counter(json.loads(it.read_text())) for it in folder.glob("*.answers")),
            Counter[str](),
        )
        verdicts.figures["answers"] = answers
        for answer in answers:
            verdicts.expect(
                "Retryable",
                answer in ("-1", "0", "200", "429", "503")
                or answer.startswith("retry"),
                answer,
            )
        spans = [(a, b) for a, b, nodes in self.spans if len(nodes) > 1] + [
            self.overload
        ]
        grave_ms = [(cluster.at(a), cluster.at(b)) for a, b in spans]
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            rows = pool.apply_async(
                rows_verdicts, (folder, self.erased, cluster.shape.speed, grave_ms)
            )
            verifying = background(self.verify)
            self.judge_events()
            self.judge_presses()
            self.judge_exports()
            verifying.join()
            self.judge_copies()
            report(rows.get())
        cluster.observe()
        verdicts.expect("exits", not cluster.exits, "a node exited", cluster.exits)
        verdicts.figures["whole again: worst s"] = max(self.recoveries)
        verdicts.figures["peak MiB"] = cluster.peak_mib

    def verify(self) -> None:
        if not self.erased:
            done = self.cluster.client("verify", "--triage")
            log("verify:", done.returncode, done.stdout[-1500:], done.stderr[-1500:])
            self.verdicts.expect("verify --triage", done.returncode == 0, "failed")


def rows_verdicts(
    folder: Path, erased: set[str], speed: int, grave_ms: list[tuple[int, int]]
) -> Verdicts:
    verdicts = Verdicts()
    judge_rows(folder, erased, speed, grave_ms, verdicts)
    return verdicts


def report(verdicts: Verdicts) -> None:
    log("checks", dict(verdicts.checks))
    log("counts", dict(sorted(verdicts.counts.items())))
    log("figures", verdicts.figures)
    log("FAILURES", dict(verdicts.failures), *(f"\n  {it}" for it in verdicts.examples))


def main() -> None:
    binary, name, seed, port, folder, *seconds = sys.argv[1:]
    story = STORIES[name]
    story.seconds = int(seconds[0]) if seconds else story.seconds
    Path(folder).mkdir(parents=True)
    cluster = Cluster(binary, int(port), Path(folder), story.shape)
    run = Run(cluster, story, int(seed))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        cluster.found()
        run.load()
        run.judge()
    finally:
        report(run.verdicts)
        for child in multiprocessing.active_children():
            child.kill()
        cluster.close()


if __name__ == "__main__":
    main()
