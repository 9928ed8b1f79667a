"""A cluster under recorded load, and the faults and orders that stories are made of."""

import random
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple
from urllib.parse import quote

import traffic
from cluster import Cluster, Stuck, log
from mutes import Mutes
from readers import Readers, Receiver
from rows import COLUMNS, Stored, as_csv, cells, parse
from senders import Senders

# Traffic is made before the cluster starts, and shifted by whole slices.
SIM_START_MS = 1_780_300_800_000
PAST_S = 1800


class Fault(NamedTuple):
    what: str
    nodes: list[int]
    began: float
    ended: float
    timed: bool  # whether the promises of time hold meanwhile


class Erasure(NamedTuple):
    ordered: float
    answered: float
    stored: list[Stored]  # what it had, which the reference needs


class Scene:
    def __init__(self, cluster: Cluster, seed: int, seconds: int) -> None:
        self.cluster, self.dice = cluster, random.Random(seed)
        self.faults: list[Fault] = []
        self.erasures: dict[str, Erasure] = {}
        self.shard_counts: list[int] = []
        self.restored = False
        length_s, live = (
            (seconds + 40) * cluster.shape.speed,
            SIM_START_MS + PAST_S * 1000,
        )
        town = cluster.run(
            "sim",
            f"--seed={seed}",
            f"--vehicles={cluster.shape.vehicles}",
            f"--duration-s={PAST_S + length_s}",
            "--anomaly-share=0.125",
        )
        town.check_returncode()
        clean = parse(town.stdout.encode())
        (cluster.folder / "past.csv").write_bytes(
            as_csv(COLUMNS, (cells(row) for row, _ in clean if row.time < live))
        )
        clean = [it for it in clean if it[0].time >= live]
        self.victims = (
            self.dice.sample(
                sorted(
                    {row.vehicle for row, _ in clean[:5000]}
                    & {row.vehicle for row, _ in clean[-5000:]}
                ),
                20,
            )
            + traffic.ODD_NAMES[:12]
        )
        self.dice.shuffle(self.victims)
        self.watched = list(self.victims)
        clean += traffic.odd_trackers(self.dice, live, live + length_s * 1000)
        plan = list(traffic.dirty(self.dice, clean))
        cluster.found()
        shift = (cluster.at(time.time() + 4) // 10_000 + 1) * 10_000 - live
        self.senders = Senders(
            cluster,
            [(row._replace(time=row.time + shift), due + shift) for row, due in plan],
        )
        self.receiver, self.mutes = Receiver(cluster), Mutes(cluster)
        self.readers = Readers(cluster, self.watched)
        self.senders.start()
        self.began = time.time()
        self.ends = self.began + seconds
        log(
            "seed:",
            cluster.client("seed", str(cluster.folder / "past.csv")).stderr.strip()[
                -200:
            ],
        )

    def left(self) -> float:
        return self.ends - time.time()

    def rest(self, least: float, most: float) -> None:
        time.sleep(self.dice.uniform(least, most))

    def target(self) -> int:
        return (
            self.cluster.coordinator()
            if self.dice.random() < 0.5
            else self.dice.choice(self.cluster.members)
        )

    @contextmanager
    def fault(self, what: str, nodes: list[int], timed: bool = True) -> Iterator[None]:
        """The nodes count as faulty until the cluster is whole again."""
        log(what, nodes)
        began, nodes = time.time(), list(nodes)
        self.cluster.faulty = set(nodes)
        try:
            yield
            self.cluster.faulty = set()
            self.cluster.whole()
        finally:
            self.faults.append(Fault(what, nodes, began, time.time(), timed))

    def strike(self, what: str, nodes: list[int], timed: bool = True) -> None:
        cluster, image = self.cluster, self.cluster.folder / "image"
        with self.fault(what, nodes, timed):
            if what == "pause":
                cluster.signal(nodes, signal.SIGSTOP)
                self.rest(1, 13)
                cluster.signal(nodes, signal.SIGCONT)
            elif what in ("cut", "deaf", "mute"):
                cluster.cut(nodes, what != "deaf", what != "mute")
                self.rest(3, 13)
                cluster.cut(nodes, False, False)
            else:
                if what == "roll back":
                    cluster.signal(nodes[:1], signal.SIGSTOP)
                    time.sleep(0.3)
                    shutil.copytree(cluster.disk(nodes[0]), image)
                    cluster.signal(nodes[:1], signal.SIGCONT)
                    self.rest(3, 10)
                cluster.kill(nodes, gently=what == "stop")
                if what == "roll back":
                    shutil.rmtree(cluster.disk(nodes[0]))
                    image.rename(cluster.disk(nodes[0]))
                elif what == "empty":
                    for node in nodes:
                        shutil.rmtree(cluster.disk(node))
                elif what == "readdress":
                    # One node takes a free address. Several take each other's.
                    ring = nodes if len(nodes) > 1 else [*nodes, 19]
                    slots = [cluster.slots[it] for it in ring]
                    for node, slot in zip(ring, slots[1:] + slots[:1], strict=True):
                        cluster.slots[node] = slot
                self.rest(0, 13 if what == "kill" and timed else 3)
                for node in nodes:
                    cluster.start(node)

    def reshard(self, count: int) -> None:
        self.shard_counts.append(self.cluster.get("/v1/status")["active_shards"])
        self.cluster.admin("shards", str(count))

    def await_alerts(self) -> None:
        """Waits until a slice that has yet to close is published."""
        deadline, wanted = time.time() + 60, (self.cluster.now() - 45_000) // 10_000
        while ((status := self.cluster.get("/v1/status"))["published"] or 0) < wanted:
            if time.time() > deadline:
                raise Stuck(f"no alerts for 60 s: {status['problems']}")
            time.sleep(0.5)

    def silence(self) -> tuple[str, float]:
        """Stops a tracker, as the manual asks before an erasure."""
        vehicle = self.victims.pop()
        self.senders.silenced.add(vehicle)
        return vehicle, time.time()

    def erase(self, vehicle: str, silent_since: float) -> None:
        """Erases a silent vehicle. Its tracker then starts again, with new rows and repeats of old ones."""
        time.sleep(max(0, silent_since + 4 - time.time()))
        stored = parse(self.cluster.insist(f"/v1/export?vehicle={quote(vehicle)}"))
        ordered = time.time()
        self.cluster.admin("erase", vehicle)
        self.erasures[vehicle] = Erasure(ordered, time.time(), stored)
        self.senders.silenced.discard(vehicle)
        self.senders.again(
            self.senders.post([row for row, _ in stored[::3]], self.senders.pick(), 5)
        )
