"""Reads the feed, exports and webhooks while faults happen, and records what comes."""

import http.client
import http.server
import json
import random
import threading
import time
from collections import defaultdict
from contextlib import closing, suppress
from typing import Any, NamedTuple
from urllib.parse import quote

from cluster import Cluster, Stuck, background
from rows import Stored, parse

FEED = "/v1/alerts?warnings=true&triage=true"
JSON = {"Content-Type": "application/json"}


class Message(NamedTuple):
    headers: dict[str, str]
    body: bytes
    taken: bool


class Glance(NamedTuple):
    """One vehicle's export with its late rows."""

    vehicle: str
    asked: float
    answered: float
    node: int
    stored: list[Stored]


class Readers:
    def __init__(self, cluster: Cluster, watched: list[str]) -> None:
        self.cluster, self.watched, self.running = cluster, watched, True
        self.start = str(cluster.first_slice - 1)
        self.events: dict[str, list[Any]] = defaultdict(list)
        self.cursors: dict[str, str] = defaultdict(lambda: self.start)
        self.first_seen: dict[int, float] = {}
        self.refusals: list[str] = []
        self.windows: list[tuple[int, int, bytes]] = []
        self.glances: list[Glance] = []
        self.groups: list[Any] = []
        self.threads = [background(self.poll, f"node {it}", it, "") for it in range(10)]
        self.threads += [
            background(self.poll, f"part {it}", None, f"&part={it}/2")
            for it in range(2)
        ]
        self.threads += [background(self.poll, "roaming", None, "&limit=3")]
        self.threads += [
            background(it) for it in (self.listen, self.export_windows, self.glance)
        ]

    def stop(self) -> None:
        self.running = False
        for thread in self.threads:
            thread.join()

    def read(self, node: int | None, path: str, timeout: float = 3) -> bytes | None:
        node = random.choice(self.cluster.members) if node is None else node
        answer = self.cluster.ask(node, path, timeout=timeout)
        if answer.status == 200:
            return answer.body
        if answer.status not in (-1, 0, 429, 503):
            self.refusals.append(f"node {node}, {path}: {answer}")
        time.sleep(0.2)
        return None

    def poll(self, name: str, node: int | None, query: str) -> None:
        while self.running:
            if node is not None and node not in self.cluster.members:
                time.sleep(0.5)
            elif body := self.read(
                node, f"{FEED}&wait=1&after={self.cursors[name]}{query}"
            ):
                page = json.loads(body)
                if node is not None:
                    for number in range(
                        int(float(self.cursors[name])) + 1, int(float(page["next"])) + 1
                    ):
                        self.first_seen.setdefault(number, time.time())
                self.events[name] += page["events"]
                self.cursors[name] = page["next"]

    def listen(self) -> None:
        """Server-sent events. It hangs up at random, also within a slice, and resumes on any node."""
        while self.running:
            headers = {
                "Accept": "text/event-stream",
                "Last-Event-ID": self.cursors["sse"],
            }
            connection = self.cluster.connect(random.choice(self.cluster.members), 4)
            with closing(connection), suppress(OSError, http.client.HTTPException):
                connection.request(
                    "GET", FEED, headers=headers | self.cluster.credentials()
                )
                fields: dict[str, str] = {}
                for line in connection.getresponse():
                    if line.strip():
                        key, _, value = line.decode(errors="replace").partition(":")
                        fields[key] = value.strip()
                        continue
                    if "data" in fields and "event" not in fields:
                        self.events["sse"].append(json.loads(fields["data"]))
                    self.cursors["sse"], fields = (
                        fields.get("id", self.cursors["sse"]),
                        {},
                    )
                    if not self.running or random.random() < 0.05:
                        break
            time.sleep(0.1)

    def export_windows(self) -> None:
        since = self.cluster.origin_ms - 60_000
        while self.running:
            time.sleep(2)
            until = self.cluster.now()
            if body := self.read(None, f"/v1/export?from={since}&until={until}", 5):
                self.windows.append((since, until, body))
                since = until

    def glance(self) -> None:
        while self.running:
            time.sleep(0.5)
            vehicle, node, asked = (
                random.choice(self.watched),
                random.choice(self.cluster.members),
                time.time(),
            )
            if body := self.read(
                node, f"/v1/export?late=true&vehicle={quote(vehicle)}"
            ):
                self.glances.append(
                    Glance(vehicle, asked, time.time(), node, parse(body))
                )
                if body := self.read(node, "/v1/groups"):
                    self.groups.append(json.loads(body))


class Receiver:
    """A webhook endpoint that fails one request in ten, and all of them for 8 s in each 100."""

    def __init__(self, cluster: Cluster) -> None:
        messages: list[Message] = []
        self.messages, self.mended = messages, threading.Event()
        mended = self.mended

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                size = int(self.headers["Content-Length"])
                taken = mended.is_set() or (
                    random.random() > 0.1 and time.time() % 100 > 8
                )
                with suppress(OSError):
                    if len(body := self.rfile.read(size)) == size:
                        messages.append(
                            Message(
                                {k.lower(): v for k, v in self.headers.items()},
                                body,
                                taken,
                            )
                        )
                        self.send_response_only(200 if taken else 503)
                        self.send_header("Content-Length", "0")
                        self.end_headers()

        background(
            http.server.ThreadingHTTPServer(
                ("127.0.0.1", cluster.port + 60), Handler
            ).serve_forever
        )
        body = json.dumps({"url": f"http://127.0.0.1:{cluster.port + 60}/"}).encode()
        for _ in range(10):
            answer = cluster.ask(0, "/v1/webhooks/pager", "PUT", body, JSON, 10)
            if 200 <= answer.status < 300:
                self.secret: str = json.loads(answer.body)["secret"]
                return
            time.sleep(1)
        raise Stuck(f"no webhook: {answer}")
