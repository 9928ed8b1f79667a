"""A mixed and dirty fleet, and a sender that records each row's final answer.

A record's line is `vehicle,time`, the other fields as an export prints them, the row's role, its answer,
its number of tries, and the cluster's times of its first try and of its answer, with tabs between.
"""

import heapq
import json
import math
import random
import struct
import threading
import time
import uuid
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from cluster import Cluster

ALARM_BITS = {"": 0, "sos": 2, "door": 1 << 13, "tow": 1 << 21, "oilLeak": 1 << 40}
ALARM_BITS["door|oilLeak"] = ALARM_BITS["door"] | ALARM_BITS["oilLeak"]
STATES = ["door", "tow", "oilLeak", "door|oilLeak"]
COLUMNS = ["vehicle", "time", "lat", "lon", "speed", "heading", "alarm", "accuracy"]


class Row(NamedTuple):
    vehicle: str
    time_ms: int
    lat_e7: int
    lon_e7: int
    speed_cms: int | None = None
    heading_cdeg: int | None = None
    alarm: str = ""
    accuracy: str = ""
    role: str = "new"  # or repeat, rival, bad, ancient

    def fields(self) -> list[str]:
        speed, heading = self.speed_cms, self.heading_cdeg
        return [
            self.vehicle,
            f"{self.time_ms / 1000:.3f}",
            f"{self.lat_e7 / 1e7:.7f}",
            f"{self.lon_e7 / 1e7:.7f}",
            "" if speed is None else f"{speed / 100:.2f}",
            "" if heading is None else f"{heading / 100:.2f}",
            self.alarm,
            self.accuracy,
        ]

    def binary(self) -> bytes:
        name, flags, tail = self.vehicle.encode(), 0, b""
        if self.speed_cms is not None:
            flags, tail = 1, struct.pack("<H", self.speed_cms)
        if self.heading_cdeg is not None:
            flags, tail = flags | 2, tail + struct.pack("<H", self.heading_cdeg)
        if self.alarm:
            flags, tail = flags | 4, tail + struct.pack("<Q", ALARM_BITS[self.alarm])
        place = struct.pack("<Bii", flags, self.lat_e7, self.lon_e7)
        return (
            bytes([len(name)])
            + name
            + self.time_ms.to_bytes(6, "little")
            + place
            + tail
        )


def body_of(rows: list[Row]) -> tuple[str, bytes]:
    form = random.random()
    if form < 0.5:
        head = b"CVFX\x01" + struct.pack("<I", len(rows))
        return "application/vnd.convoy.fixes", head + b"".join(
            it.binary() for it in rows
        )
    if form < 0.9:
        lines = [",".join(COLUMNS), *(",".join(it.fields()) for it in rows)]
        return "text/csv", "\n".join(lines).encode()
    objects = [dict(zip(COLUMNS, it.fields(), strict=True)) for it in rows]
    return "application/json", json.dumps(objects).encode()


class Sender:
    def __init__(
        self,
        cluster: Cluster,
        name: str,
        nodes: Callable[[], list[int]],
        token: str = "admin",
    ) -> None:
        self.cluster, self.nodes, self.token = cluster, nodes, token
        self.path = cluster.folder / f"{name}.record"
        self.file, self.lock = self.path.open("w"), threading.Lock()
        self.saved: deque[Row] = deque(maxlen=3000)
        self.answers: Counter[str] = Counter()
        self.give_up_at = math.inf

    def send(self, rows: list[Row], copies: int = 1, timeout: float = 2.5) -> float:
        """Retries until every row has a final answer, and gives the real time of the first copy's."""
        sent_ms, tries, answered_at = self.cluster.now(), 0, 0.0
        while rows:
            (kind, body), key = body_of(rows), uuid.uuid4().hex
            headers = {
                "Content-Type": kind,
                "Idempotency-Key": key,
            } | self.cluster.credentials(self.token)
            while True:
                tries += 1
                answer = self.cluster.ask(
                    random.choice(self.nodes()),
                    "/v1/positions?per_row=true",
                    "POST",
                    body,
                    headers,
                    timeout,
                )
                bare = answer.status in (429, 503) and not answer.retry_after
                self.answers[f"{answer.status}{' bare' if bare else ''}"] += 1
                refused = {}
                if answer.status == 200:
                    said = json.loads(answer.body)
                    refused = {it["index"]: it for it in said["refused"]}
                    self.answers["miscounted"] += said["saved"] + len(refused) != len(
                        rows
                    )
                    # A press goes again under its key.
                    if (
                        rows[0].alarm != "sos"
                        or refused.get(0, {}).get("status") != "retry"
                    ):
                        break
                if time.time() > self.give_up_at:
                    refused = {
                        at: {"status": "retry", "code": "unknown"}
                        for at in range(len(rows))
                    }
                    break
                time.sleep(0.05 if self.token == "admin" else 1)
            answered_at, now_ms, again, lines = time.time(), self.cluster.now(), [], []
            for at, row in enumerate(rows):
                verdict = "saved"
                if refusal := refused.get(at):
                    if refusal["status"] == "retry":
                        self.answers[f"retry {refusal['code']}"] += 1
                        if answered_at < self.give_up_at:
                            again.append(row)
                            continue
                    verdict = (
                        "kept"
                        if refusal.get("kept")
                        else f"{refusal['status']} {refusal['code']}"
                    )
                elif row.role == "new" and at % 16 == 0:
                    self.saved.append(row)
                fields = row.fields()
                lines.append(
                    f"{fields[0]},{fields[1]}\t{','.join(fields[2:7])}\t{row.role}\t{verdict}\t{tries}\t{sent_ms}\t{now_ms}\n"
                )
            with self.lock:
                self.file.writelines(lines)
            for _ in range(copies - 1):
                self.cluster.ask(
                    random.choice(self.nodes()),
                    "/v1/positions",
                    "POST",
                    body,
                    headers,
                    timeout,
                )
            if rows := again:
                time.sleep(min(0.05 * tries, 1) if self.token == "admin" else 1)
        return answered_at

    def close(self) -> None:
        self.file.close()
        self.path.with_suffix(".answers").write_text(json.dumps(self.answers))


@dataclass
class Pack:
    """Vehicles that drive round one circle, and stand for a part of each period."""

    east_m: float
    north_m: float
    radius_m: float
    speed_mps: float
    period_s: float
    driving_s: float
    phase_s: float


@dataclass
class Tracker:
    vehicle: str
    pack: Pack
    offset_m: tuple[float, float]
    interval_ms: int
    habit: str
    details: str


def new_id(rng: random.Random, number: int) -> str:
    """IDs around the lengths at which the archive's keys end, many with long common starts."""
    tail = f"{number:x}"
    match rng.randrange(10):
        case 0 | 1 | 2:
            return str(uuid.UUID(int=rng.getrandbits(128)))
        case 3:
            return "".join(rng.choices("abz\0", k=rng.randint(1, 25)))
        case 4:
            return "q" + tail
        case 5:
            return ("Fleetwatch_" * 3)[
                : rng.choice([6, 7, 8, 10, 11, 12, 21, 22, 23, 33])
            ] + tail
        case 6:
            return "Łódź🚚" + tail
        case 7:
            return str(356_000_000_000_000 + number)
        case 8 if rng.random() < 0.1:
            return tail.rjust(rng.choice([100, 127, 128]), "L")
        case _:
            return "t" + tail.rjust(rng.randint(5, 12), "0")


def make_fleet(seed: int, vehicles: int) -> list[Tracker]:
    """About four vehicles a square km, which keeps triage's counts within 300 m near their thresholds."""
    rng, side_m = random.Random(seed), math.sqrt(vehicles / 4) * 1000
    fleet: dict[str, Tracker] = {}

    def place(speed_mps: float, driving: float) -> Pack:
        period_s = rng.uniform(300, 900)
        east_m, north_m = rng.uniform(0, side_m), rng.uniform(0, side_m)
        return Pack(
            east_m,
            north_m,
            rng.uniform(1500, 6000),
            speed_mps,
            period_s,
            period_s * driving,
            rng.uniform(0, 1e5),
        )

    for number in range(20):
        pack, size = place(15, 1), 4 + number % 2 * 2
        for member in range(size):
            name = f"planted{size}-{number}-{member}"
            fleet[name] = Tracker(name, pack, (member * 8, 0), 5000, "clean", "all")
    for number in range(40):
        name = f"erased-{number}"
        fleet[name] = Tracker(
            name,
            fleet[f"planted6-{number % 3 * 2 + 1}-0"].pack,
            (0, 9),
            3000,
            "erased",
            "some",
        )
    sizes = iter([vehicles // 50, vehicles // 200])
    while len(fleet) < vehicles:
        size = next(sizes, 0) or (rng.randint(4, 9) if rng.random() < 0.03 else 1)
        pack = place(rng.choice([2, 8, 14, 25]), rng.choice([0, 0.3, 0.6, 1]))
        for _ in range(size):
            name, spread_m = new_id(rng, len(fleet)), 8 * math.sqrt(size)
            [interval_ms] = rng.choices(
                [150, 1000, 4000, 10_000, 20_000, 30_000, 200_000],
                [0.1, 2, 10, 30, 30, 25, 3],
            )
            [habit] = rng.choices(
                ["prompt", "exact", "shuffled", "batched", "tardy", "ahead", "sleepy"],
                [45, 10, 20, 10, 3, 4, 8],
            )
            offset_m = (
                rng.uniform(-spread_m, spread_m),
                rng.uniform(-spread_m, spread_m),
            )
            fleet.setdefault(
                name,
                Tracker(
                    name,
                    pack,
                    offset_m,
                    interval_ms,
                    habit,
                    rng.choice(["none", "none", "all", "some"]),
                ),
            )
    return list(fleet.values())


def fix_of(tracker: Tracker, time_ms: int, rng: random.Random) -> Row:
    pack, draw = tracker.pack, rng.random
    periods, within_s = divmod(time_ms / 1000 % 1e6 + pack.phase_s, pack.period_s)
    angle = (
        (periods * pack.driving_s + min(within_s, pack.driving_s))
        * pack.speed_mps
        / pack.radius_m
    )
    east_m = pack.east_m + pack.radius_m * math.cos(angle) + tracker.offset_m[0]
    north_m = pack.north_m + pack.radius_m * math.sin(angle) + tracker.offset_m[1]
    if tracker.habit != "exact":
        east_m, north_m = east_m + 6 * draw(), north_m + 6 * draw()
    lat_e7, lon_e7 = int(505e6 + north_m * 89.93), int(-3e6 + east_m * 141.4)
    dirt = 1 if tracker.habit == "clean" else draw()
    if dirt < 0.0005:
        lat_e7, lon_e7 = (
            rng.randint(-850_000_000, 850_000_000),
            rng.randint(-1_799_999_999, 1_799_999_999),
        )
    elif dirt < 0.004:
        lat_e7 += rng.choice([-1, 1]) << rng.randint(12, 24)
    if tracker.details == "none":
        return Row(tracker.vehicle, time_ms, lat_e7, lon_e7)
    speed, heading = (
        int(pack.speed_mps * 100 * (within_s < pack.driving_s)),
        int(draw() * 36_000),
    )
    if tracker.details == "all":
        return Row(tracker.vehicle, time_ms, lat_e7, lon_e7, speed, heading)
    return Row(
        tracker.vehicle,
        time_ms,
        lat_e7,
        lon_e7,
        rng.choice([None, 0, speed, 65_500]),
        rng.choice([None, 0, heading, 35_999]),
        rng.choice(STATES) if draw() < 0.01 else "",
        rng.choice(["", "", "5", "31", "200"]),
    )


def delay_ms(habit: str, time_ms: int, rng: random.Random) -> int:
    """The trackers that are `ahead` are served 25 s early, and the others wait that out."""
    match habit:
        case "ahead":
            return -25_000
        case "shuffled":
            return int(rng.random() * 44_000)
        case "batched":
            return (53_500 - time_ms) % 60_000
        case "tardy":
            return int(rng.random() * 200_000)
        case _:
            return 0


def dirt(sender: Sender, rows: list[Row], rng: random.Random) -> Iterator[Row]:
    """Repeats and rivals of rows that have been saved, twins within a body, and rows that must be refused."""
    for _ in range(len(rows) // 40 if sender.saved else 0):
        old = sender.saved[rng.randrange(len(sender.saved))]._replace(alarm="")
        if old.vehicle.startswith("erased-"):
            continue
        match rng.randrange(6):
            case 0 | 1:
                yield old._replace(
                    role="repeat", speed_cms=rng.choice([old.speed_cms, 77])
                )
            case 2 | 3:
                yield old._replace(
                    role="rival", lon_e7=old.lon_e7 + rng.choice([-1, 1])
                )
            case 4:
                yield rng.choice(rows)
            case _:
                yield rng.choice(
                    [
                        old._replace(role="bad", time_ms=old.time_ms + 86_400_000),
                        old._replace(
                            role="bad", time_ms=old.time_ms - 1, lat_e7=880_000_000
                        ),
                        old._replace(
                            role="ancient", time_ms=old.time_ms - 8 * 86_400_000
                        ),
                    ]
                )


def drive(
    sender: Sender,
    trackers: list[Tracker],
    seed: int,
    is_over: Callable[[], bool],
    stops: Path,
) -> None:
    """Sends until the run is over. A vehicle that is to be erased stops once `stops` has a file of its name."""
    rng, cluster = random.Random(seed), sender.cluster
    began_ms = cluster.now()
    due = [
        (began_ms // 1000 * 1000 + rng.randrange(it.interval_ms), at)
        for at, it in enumerate(trackers)
    ]
    heapq.heapify(due)
    waiting: defaultdict[int, list[Row]] = defaultdict(list)
    with ThreadPoolExecutor(300) as pool:
        sends = []
        while not is_over():
            now_ms = cluster.now()
            while due[0][0] < now_ms + 25_000:
                time_ms, at = due[0]
                tracker = trackers[at]
                step_ms = tracker.interval_ms
                if tracker.habit not in ("exact", "clean"):
                    step_ms = int(step_ms * (0.5 + rng.random()))
                if tracker.habit == "sleepy" and rng.random() < step_ms / 200_000:
                    step_ms += rng.randrange(60_000, 600_000)
                heapq.heapreplace(due, (time_ms + step_ms, at))
                tick = (time_ms + delay_ms(tracker.habit, time_ms, rng)) // 100
                waiting[tick].append(fix_of(tracker, time_ms, rng))
            stopped = {it.name for it in stops.iterdir()}
            ticks = [it for it in waiting if it < now_ms // 100]
            rows = [
                it
                for tick in ticks
                for it in waiting.pop(tick)
                if it.vehicle not in stopped
            ]
            rows += list(dirt(sender, rows, rng))
            if rng.random() < 0.5:
                rng.shuffle(rows)
            else:
                rows.reverse()
            size = rng.choice([300, 1000, 5000])
            sends += [
                pool.submit(sender.send, rows[at : at + size])
                for at in range(0, len(rows), size)
            ]
            time.sleep(0.1)
        sender.give_up_at = time.time() + 30
    for send in sends:
        send.result()
    sender.close()


def flood(sender: Sender, seconds: int, is_due: Callable[[], bool]) -> None:
    """Bodies of new vehicles with long IDs, twelve at a time."""
    while not is_due():
        time.sleep(0.1)
    end = time.time() + seconds
    sender.give_up_at = end + 5

    def pour(lane: int) -> None:
        number = 0
        while time.time() < end:
            now_ms = sender.cluster.now()
            numbers = range(number, number := number + 30_000)
            rows = [
                Row(
                    f"flood-{lane:02}-{it:031}",
                    now_ms,
                    400_000_000 + it * 30_011 % 50_000_000,
                    lane * 10**7 + it * 997 % 10**7,
                )
                for it in numbers
            ]
            sender.send(rows, timeout=15)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(pour, range(12)))
    sender.close()
