"""Sends rows by POST and over the stream, and records every try with its answer."""

import gzip
import heapq
import json
import random
import socket
import struct
import threading
import time
from collections import Counter
from typing import Any, NamedTuple

from cluster import Cluster, background
from rows import CONTENT_TYPES, Row, Stored, encode

UNSETTLED = ("retry", "unknown", "unsent")


class Try(NamedTuple):
    """One request or frame. A row's fate is its status, `kept`, or the code of a `late` that is not kept."""

    rows: list[Row]
    fates: list[str]
    sent: float
    answered: float
    node: int
    way: str


class Stream:
    """The least of a WebSocket client."""

    def __init__(self, cluster: Cluster, node: int, form: str) -> None:
        self.socket = socket.create_connection(("127.0.0.1", cluster.port + node), 1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if cluster.tls:
            self.socket = cluster.tls.wrap_socket(
                self.socket, server_hostname="127.0.0.1"
            )
        headers = cluster.credentials("ingest") | {
            "Host": f"127.0.0.1:{cluster.port + node}",
            "Connection": "Upgrade",
            "Upgrade": "websocket",
            "Sec-WebSocket-Version": "13",
            "Sec-WebSocket-Key": "dGhlIHNhbXBsZSBub25jZQ==",
        }
        lines = "".join(f"{k}: {v}\r\n" for k, v in headers.items())
        self.socket.sendall(
            f"GET /v1/positions/stream?body={form} HTTP/1.1\r\n{lines}\r\n".encode()
        )
        self.file = self.socket.makefile("rb")
        if b" 101 " not in self.file.readline():
            raise ConnectionError
        while self.file.readline().strip():
            pass

    def send(self, data: bytes, opcode: int = 2) -> None:
        if len(data) < 126:
            size = bytes([128 + len(data)])
        else:
            size = (
                struct.pack("!BH", 254, len(data))
                if len(data) < 65536
                else struct.pack("!BQ", 255, len(data))
            )
        self.socket.sendall(bytes([128 + opcode]) + size + bytes(4) + data)

    def take(self, count: int) -> bytes:
        data = self.file.read(count)
        if len(data) < count:
            raise ConnectionError
        return data

    def receive(self) -> Any:
        while True:
            first, size = self.take(2)
            if size > 125:
                size = int.from_bytes(self.take(2 if size == 126 else 8), "big")
            data = self.take(size)
            if first & 15 == 8:
                raise ConnectionError
            if first & 15 == 9:
                self.send(data, 10)
            else:
                return json.loads(data)


class Senders:
    def __init__(self, cluster: Cluster, plan: list[Stored]) -> None:
        self.cluster = cluster
        self.queue = [(cluster.real(due), random.random(), row) for row, due in plan]
        heapq.heapify(self.queue)
        self.lock = threading.Lock()
        self.tries: list[Try] = []
        self.ill_formed: list[str] = []
        self.not_retryable: list[str] = []
        self.codes: Counter[str] = Counter()
        self.silenced: set[str] = set()
        self.shunned: dict[int, float] = {}
        self.threads: list[threading.Thread] = []
        self.running = False

    def start(self) -> None:
        self.running = True
        self.threads = [
            background(work) for work in [self.post_on] * 5 + [self.stream_on] * 4
        ]
        self.threads += [background(self.probe_on, node) for node in range(10)]

    def stop(self) -> None:
        self.running = False
        for thread in self.threads:
            thread.join()

    def due(self) -> list[Row]:
        time.sleep(random.uniform(0.1, 0.5))
        rows: list[Row] = []
        with self.lock:
            while self.queue and self.queue[0][0] <= time.time() and len(rows) < 4000:
                rows.append(heapq.heappop(self.queue)[2])
        rows = [it for it in rows if it.vehicle not in self.silenced]
        if rows and random.random() < 0.05:
            # A second sender has the same rows, and waits even for a node that is paused or cut off.
            self.threads.append(
                background(self.post, rows, random.choice(self.cluster.members), 20)
            )
        return rows

    def pick(self) -> int:
        """Goes only by what a client can know."""
        members = list(self.cluster.members)
        return random.choice(
            [it for it in members if self.shunned.get(it, 0) < time.time()] or members
        )

    def again(self, done: Try) -> None:
        rows = [
            row
            for row, fate in zip(done.rows, done.fates, strict=True)
            if fate in UNSETTLED
        ]
        if rows and "saved" not in done.fates:
            self.shunned[done.node] = time.time() + 4
        with self.lock:
            for row in rows:
                heapq.heappush(self.queue, (time.time() + 0.1, random.random(), row))

    def fates(self, count: int, answer: Any) -> list[str]:
        fates = ["saved"] * count
        for it in answer["refused"]:
            for index in it["rows"] if "rows" in it else [it["index"]]:
                if fates[index] != "saved":
                    self.ill_formed.append(f"row {index} has two statuses: {it}")
                self.codes[it["code"]] += 1
                fates[index] = (
                    it["status"]
                    if it["status"] != "late"
                    else "kept"
                    if it.get("kept")
                    else it["code"]
                )
        if fates.count("saved") != answer["saved"]:
            self.ill_formed.append(f"{count} rows: {str(answer)[:300]}")
        return fates

    def post(
        self, rows: list[Row], node: int, timeout: float, way: str = "post"
    ) -> Try:
        form = "binary" if way == "flood" else random.choice(list(CONTENT_TYPES))
        body, headers = encode(rows, form), {"Content-Type": CONTENT_TYPES[form]}
        headers |= self.cluster.credentials("flood" if way == "flood" else "ingest")
        if random.random() < 0.2:
            body, headers["Content-Encoding"] = gzip.compress(body, 1), "gzip"
        path, sent = "/v1/positions" + random.choice(["", "?per_row=true"]), time.time()
        answer = self.cluster.ask(node, path, "POST", body, headers, timeout)
        answered = time.time()
        if answer.status == 200:
            fates = self.fates(len(rows), json.loads(answer.body))
        else:
            fates = [{-1: "unsent", 0: "unknown"}.get(answer.status, "retry")] * len(
                rows
            )
            if answer.status > 0 and not (
                answer.status in (429, 503) and answer.retry_after
            ):
                self.not_retryable.append(str(answer))
        done = Try(rows, fates, sent, answered, node, way)
        self.tries.append(done)
        return done

    def post_on(self) -> None:
        while self.running:
            if rows := self.due():
                self.again(self.post(rows, self.pick(), 1))

    def probe_on(self, node: int) -> None:
        """Shows when a request with rows for nearly every shard is saved whole through this node."""
        while self.running:
            if node in self.cluster.members:
                now = self.cluster.now()
                rows = [
                    Row(f"probe-{node}-{k}", now, -(node + 1) * 10**7, k * 10**7)
                    for k in range(30)
                ]
                self.post(rows, node, 5, "probe")
            time.sleep(0.4)

    def stream_on(self) -> None:
        while self.running:
            node, form = self.pick(), random.choice(list(CONTENT_TYPES))
            waiting: dict[int, tuple[list[Row], float]] = {}
            try:
                stream, frame = Stream(self.cluster, node, form), 0
                while (
                    self.running
                    and frame < 100
                    and self.shunned.get(node, 0) < time.time() + 3
                ):
                    rows = self.due()
                    for part in filter(None, (rows[::2], rows[1::2])):
                        waiting[frame] = part, time.time()
                        stream.send(encode(part, form))
                        frame += 1
                    self.collect(stream, node, waiting)
            except OSError:
                self.shunned[node] = time.time() + 4
                for rows, sent in waiting.values():
                    self.settle(
                        Try(
                            rows,
                            ["unknown"] * len(rows),
                            sent,
                            time.time(),
                            node,
                            "stream",
                        )
                    )
            time.sleep(0.1)

    def collect(
        self, stream: Stream, node: int, waiting: dict[int, tuple[list[Row], float]]
    ) -> None:
        deadline = time.time() + 30
        while waiting:
            message = stream.receive()
            if answer := message.get("answer") or message.get("turned_away"):
                rows, sent = waiting.pop(answer["frame"])
                fates = (
                    self.fates(len(rows), answer)
                    if "answer" in message
                    else ["retry"] * len(rows)
                )
                if "turned_away" in message and answer["retry_after_ms"] is None:
                    self.not_retryable.append(str(message))
                self.settle(Try(rows, fates, sent, time.time(), node, "stream"))
            elif time.time() > deadline:
                self.ill_formed.append(
                    f"node {node} keeps a stream open, and has not answered a frame in 30 s"
                )
                raise TimeoutError

    def settle(self, done: Try) -> None:
        self.tries.append(done)
        self.again(done)
