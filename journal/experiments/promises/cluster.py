"""A throwaway cluster of real nodes on loopback.

Node i serves HTTP on PORT+i. Its peer address goes by its slot s, which can change:
it listens on PORT+20+s, behind a relay on PORT+40+s if links are to be cut.
"""

import http.client
import json
import os
import random
import signal
import ssl
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import relay

BEGAN = time.time()


def log(*words: object) -> None:
    print(
        time.strftime("%H:%M:%S"), f"[{time.time() - BEGAN:5.1f}]", *words, flush=True
    )


def background(work: Callable[..., object], *args: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def close_ms(time_ms: int) -> int:
    return time_ms // 10_000 * 10_000 + 55_000


class Stuck(Exception):
    """The cluster did not do what the manual says that it does."""


class Answer(NamedTuple):
    status: int  # 0 without an answer, and -1 if nothing was sent
    body: bytes = b""
    retry_after: str | None = None


@dataclass
class Shape:
    nodes: int
    speed: int
    vehicles: int
    zones: int = 0
    relays: bool = False
    keys: bool = False
    memory_mib: int = 2048
    flags: tuple[str, ...] = ()


class Cluster:
    def __init__(self, binary: str, port: int, folder: Path, shape: Shape) -> None:
        self.binary, self.port, self.folder, self.shape = binary, port, folder, shape
        self.members = list(range(shape.nodes))
        self.slots = list(range(relay.SLOTS))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.relays: list[subprocess.Popen[bytes]] = []
        self.faulty: set[int] = set()
        self.exits: list[str] = []
        self.peak_mib = 0
        self.tls: ssl.SSLContext | None = None
        self.tokens: dict[str, str] = {}
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("CONVOY")}
        self.client_env = dict(self.env)
        (folder / "links").write_bytes(bytes(4096))
        self.links = relay.open_links(folder / "links")
        self.origin_ms = self.first_slice = 0

    def found(self) -> None:
        if self.shape.keys:
            keys = self.folder / "keys"
            self.run(
                "keys", "--out", str(keys), "--token", "flood=ingest", "127.0.0.1"
            ).check_returncode()
            self.tls = ssl.create_default_context(cafile=keys / "ca.pem")
            self.tokens = {
                it.name: it.read_text().strip() for it in (keys / "tokens").iterdir()
            }
            self.client_env |= {
                "CONVOY_CA": str(keys / "ca.pem"),
                "CONVOY_TOKEN": self.tokens["admin"],
            }
        for node in self.members:
            if self.shape.relays:
                words = [
                    relay.__file__,
                    str(self.folder / "links"),
                    str(self.port),
                    str(node),
                ]
                self.relays.append(subprocess.Popen([sys.executable, *words]))
            self.start(node)
        time.sleep(2)
        self.admin("init")
        self.whole()
        charter = self.get("/v1/status")["charter"]
        self.origin_ms, self.first_slice = (
            charter["clock_origin_ms"],
            charter["first_slice"],
        )

    def address(self, node: int) -> str:
        return f"127.0.0.1:{self.port + (40 if self.shape.relays else 20) + self.slots[node]}"

    def disk(self, node: int) -> Path:
        return self.folder / f"n{node}"

    def healthy(self) -> list[int]:
        return [it for it in self.members if it not in self.faulty] or list(
            self.members
        )

    def start(self, node: int) -> None:
        shape = self.shape
        options = {
            "data": self.disk(node),
            "seeds": ",".join(self.address(it) for it in self.members[:3]),
            "listen": f"127.0.0.1:{self.port + node}",
            "peer-listen": f"127.0.0.1:{self.port + 20 + self.slots[node]}",
            "advertise": self.address(node),
            "machine": f"m{node}",
            "memory": f"{shape.memory_mib}MiB",
            "cores": 1,
            "founding-nodes": shape.nodes,
            "clock-speed": shape.speed,
        }
        if shape.zones:
            options["zone"] = f"z{node % shape.zones}"
        if shape.keys:
            options["keys"] = self.folder / "keys/hosts/127.0.0.1"
        command = [
            self.binary,
            "node",
            *(f"--{k}={v}" for k, v in options.items()),
            *shape.flags,
        ]
        with (self.folder / f"n{node}.log").open("a") as file:
            self.processes[node] = subprocess.Popen(
                command, stdout=file, stderr=file, env=self.env
            )
        struct.pack_into(
            "I",
            self.links,
            relay.PIDS_AT + 4 * self.slots[node],
            self.processes[node].pid,
        )

    def observe(self) -> None:
        """Notes the peak of memory, and any node that has exited by itself."""
        for node, process in list(self.processes.items()):
            if process.poll() is not None:
                last = (self.folder / f"n{node}.log").read_text()[-300:]
                self.exits.append(
                    f"node {node} exited with {process.returncode}: {last}"
                )
                del self.processes[node]
                continue
            for line in Path(f"/proc/{process.pid}/status").read_text().splitlines():
                if line.startswith("VmHWM"):
                    self.peak_mib = max(self.peak_mib, int(line.split()[1]) // 1024)

    def signal(self, nodes: list[int], number: int) -> None:
        for node in nodes:
            if node in self.processes:
                self.processes[node].send_signal(number)

    def kill(self, nodes: list[int], gently: bool = False) -> None:
        self.observe()
        self.signal(nodes, signal.SIGTERM if gently else signal.SIGKILL)
        for node in nodes:
            if node in self.processes:
                self.processes.pop(node).wait()
            struct.pack_into("I", self.links, relay.PIDS_AT + 4 * self.slots[node], 0)

    def cut(self, nodes: list[int], outward: bool, inward: bool) -> None:
        for inside in (self.slots[it] for it in nodes):
            for outside in (self.slots[it] for it in self.members if it not in nodes):
                self.links[inside * relay.SLOTS + outside] = outward
                self.links[outside * relay.SLOTS + inside] = inward

    def mend(self) -> None:
        """Ends every cut and pause."""
        self.links[: relay.PIDS_AT] = bytes(relay.PIDS_AT)
        self.signal(self.members, signal.SIGCONT)

    def close(self) -> None:
        for process in [*self.processes.values(), *self.relays]:
            process.kill()
            process.wait()

    def connect(self, node: int, timeout: float) -> http.client.HTTPConnection:
        if self.tls:
            return http.client.HTTPSConnection(
                "127.0.0.1", self.port + node, timeout=timeout, context=self.tls
            )
        return http.client.HTTPConnection(
            "127.0.0.1", self.port + node, timeout=timeout
        )

    def credentials(self, token: str = "admin") -> dict[str, str]:
        return {"Authorization": f"Bearer {self.tokens[token]}"} if self.tokens else {}

    def ask(
        self,
        node: int,
        path: str,
        method: str = "GET",
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout: float = 3,
    ) -> Answer:
        connection = self.connect(node, timeout)
        try:
            connection.request(method, path, body, self.credentials() | (headers or {}))
            answer = connection.getresponse()
            return Answer(answer.status, answer.read(), answer.headers["Retry-After"])
        except ConnectionRefusedError:
            return Answer(-1)
        except (OSError, http.client.HTTPException):
            return Answer(0)
        finally:
            connection.close()

    def insist(self, path: str, node: int | None = None) -> bytes:
        deadline = time.time() + 30
        while True:
            answer = self.ask(
                random.choice(self.healthy()) if node is None else node,
                path,
                timeout=30,
            )
            if answer.status == 200:
                return answer.body
            if time.time() > deadline:
                raise Stuck(f"{path}: {answer}")
            time.sleep(0.2)

    def get(self, path: str, node: int | None = None) -> Any:
        return json.loads(self.insist(path, node))

    def coordinator(self) -> int:
        address = self.get("/v1/status")["coordinator"]
        return next(
            (it for it in self.members if self.address(it) == address), self.members[0]
        )

    def run(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, *words],
            capture_output=True,
            text=True,
            env=self.client_env,
            check=False,
        )

    def client(self, command: str, *words: str) -> subprocess.CompletedProcess[str]:
        scheme = "https" if self.tls else "http"
        urls = ",".join(
            f"{scheme}://127.0.0.1:{self.port + it}" for it in self.healthy()
        )
        return self.run(command, "--url", urls, *words)

    def admin(self, *words: str) -> None:
        deadline = time.time() + 40
        while True:
            done = self.client("admin", *words)
            log(
                "admin",
                *words,
                "->",
                done.returncode,
                (done.stdout + done.stderr).strip()[:200],
            )
            if done.returncode == 0:
                return
            if time.time() > deadline:
                raise Stuck(f"admin {words}: {done.stderr}")
            time.sleep(1)

    def whole(self) -> None:
        began = time.time()
        done = self.client("status", "--wait", "90")
        if done.returncode:
            log(done.stdout, done.stderr)
            raise Stuck(f"not whole after 90 s: {done.stderr[-600:]}")
        log(f"whole after {time.time() - began:.1f} s")

    def at(self, real_s: float) -> int:
        """The cluster's time in ms at a real time."""
        return int(self.origin_ms + (real_s * 1000 - self.origin_ms) * self.shape.speed)

    def now(self) -> int:
        return self.at(time.time())

    def real(self, cluster_ms: int) -> float:
        return (
            self.origin_ms + (cluster_ms - self.origin_ms) / self.shape.speed
        ) / 1000
