"""A large recorded fleet, in a process of its own. A row follows from its number, so any change shows.

    python3 fleet.py BINARY PORT FOLDER WAY VEHICLES START_MS SECONDS

WAY is `post`, for this file's client, or `pipe`, for `convoy send`. It judges once one_wave.py has written the exports.
"""

import heapq
import http.client
import json
import os
import random
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from cluster import background, close_ms, log

BINARY, WAY, FOLDER = sys.argv[1], sys.argv[4], Path(sys.argv[3])
PORT, VEHICLES, START, SECONDS = (int(sys.argv[it]) for it in (2, 5, 6, 7))
ROWS = VEHICLES * (SECONDS // 10)
EAST = 200_000_000 if WAY == "post" else 400_000_000
HEADER = "vehicle,time,lat,lon\n"
SAVED, KEPT, SENT, RIVAL_MAY_BE_KEPT = 1, 2, 4, 8

told = bytearray(ROWS)
counts: Counter[str] = Counter()
wrong: Counter[str] = Counter()
lock = threading.Lock()
# By priority: the bodies of a backlog go newest first. A negative number is a row's rival.
bodies: list[tuple[float, list[int]]] = []


def fault(what: str, *evidence: object) -> None:
    wrong[what] += 1
    if wrong[what] <= 3:
        log("WRONG", what, *evidence)


def time_of(number: int) -> int:
    step, vehicle = divmod(number, VEHICLES)
    return START + step * 10_000 + vehicle * 7919 % 10_000


def place(number: int) -> tuple[int, int]:
    """All drive north, far apart, but for the first six of each thousand."""
    line, column = divmod(number % VEHICLES, 1000)
    lat = 300_000_000 + line * 50_000 + (time_of(number) - START) + number % 97
    return lat, EAST + column * (1500 if column < 6 else 60_000) + number % 89


def text(numbers: list[int]) -> str:
    lines = []
    for signed in numbers:
        number = abs(signed)
        lat, lon = place(number)
        lat += 256 * (signed < 0)
        lines.append(
            f"{WAY}-{number % VEHICLES},{time_of(number)},{lat / 1e7},{lon / 1e7}\n"
        )
    return "".join(lines)


def due(number: int) -> int:
    at, draw = time_of(number), random.random()
    carrier = number % VEHICLES // 3 % 12
    if carrier < 6:
        # Six carriers deliver once a minute, in turn, 1.5 s before a close.
        return at + (START + 3500 + carrier * 10_000 - at) % 60_000
    if draw < 0.04:
        return close_ms(at) - random.randint(0, 4000)
    return close_ms(at) + random.randint(0, 30_000) if draw < 0.05 else at


def record(numbers: list[int], answer: Any, sent: float, answered: float) -> list[int]:
    refused = {it["index"]: it for it in answer["refused"]}
    if len(refused) + answer["saved"] != len(numbers):
        fault("a row has no status, or two")
    again = []
    for index, signed in enumerate(numbers):
        number, refusal = abs(signed), refused.get(index)
        fate = refusal["status"] if refusal else "saved"
        close = close_ms(time_of(number)) / 1000
        kind = "rival" if signed < 0 else "repeat" if told[number] & SAVED else "row"
        counts[f"{kind} {fate}"] += 1
        if fate == "retry":
            again.append(signed)
        elif fate == "late":
            if answered < close or not refused[index].get("kept"):
                fault("late before its close, or not kept", signed, refusal)
            if kind != "row" and answered < close + 60:
                fault(f"a {kind} got late", signed, sent, answered - close)
            told[number] |= RIVAL_MAY_BE_KEPT if signed < 0 else KEPT
        elif fate != ("conflict" if signed < 0 else "saved"):
            fault(f"a {kind} got {fate}", signed, sent, answered - close)
        elif signed >= 0:
            if not told[number] & SENT and sent > close + 1:
                fault("saved after its close", signed, sent - close)
            told[number] |= SAVED
        told[number] |= SENT
    return again


def post_on() -> None:
    tls = ssl.create_default_context(cafile=os.environ["CONVOY_CA"])
    token = (FOLDER / "keys/tokens/ingest").read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "text/csv"}
    while True:
        with lock:
            body = heapq.heappop(bodies) if bodies else None
            counts["in flight"] += bool(body)
        if not body:
            time.sleep(0.02)
            continue
        again, node = body[1], random.randrange(3)
        if shunned[node] > time.time():
            node = min(range(3), key=shunned.__getitem__)
        data, sent = (HEADER + text(again)).encode(), time.time()
        link = http.client.HTTPSConnection(
            "127.0.0.1", PORT + node, timeout=3, context=tls
        )
        answer = None
        try:
            link.request("POST", "/v1/positions?per_row=true", data, headers)
            reply = link.getresponse()
            counts[f"HTTP {reply.status}"] += 1
            if reply.status == 200:
                answer = json.loads(reply.read())
            elif reply.status not in (429, 503) or not reply.headers["Retry-After"]:
                fault("not retryable", reply.status, reply.read())
        except (OSError, http.client.HTTPException):
            counts["no answer"] += 1
        answered = time.time()
        link.close()
        with lock:
            if answer:
                again = record(again, answer, sent, answered)
            else:
                shunned[node] = answered + 3
            for signed in again:
                told[abs(signed)] |= SENT
                if signed < 0 and answered > close_ms(time_of(-signed)) / 1000 + 55:
                    told[-signed] |= RIVAL_MAY_BE_KEPT
        if again:
            time.sleep(0.15)
        with lock:
            if again:
                heapq.heappush(bodies, (body[0], again))
            counts["in flight"] -= 1


def send() -> bool:
    """Whether every row is said to be stored."""
    if WAY == "pipe":
        urls = ",".join(f"https://127.0.0.1:{PORT + it}" for it in range(3))
        pipe = subprocess.Popen(
            [BINARY, "send", "-", "--url", urls], stdin=subprocess.PIPE, text=True
        )
        assert pipe.stdin
        sink = pipe.stdin
        sink.write(HEADER)
    else:
        for _ in range(8):
            background(post_on)
    ticks: dict[int, list[int]] = defaultdict(list)
    by_phase = sorted(range(VEHICLES), key=time_of)
    last = SECONDS * 4
    for tick in range(last + 1):
        step, part = divmod(tick, 40)
        if step < SECONDS // 10:
            for vehicle in by_phase[
                part * VEHICLES // 40 : (part + 1) * VEHICLES // 40
            ]:
                number = step * VEHICLES + vehicle
                ticks[min(last, max(tick, (due(number) - START) // 250))].append(number)
        numbers = sorted(ticks.pop(tick, []), reverse=True)
        # Repeats and rivals of rows that were saved up to 130 s ago.
        for _ in range(VEHICLES // 300 if step else 0):
            number = random.randrange(max(1, (step - 13) * VEHICLES), step * VEHICLES)
            if told[number] & SAVED:
                numbers.append(random.choice([number, -number]))
        time.sleep(max(0, (START + tick * 250) / 1000 - time.time()))
        if WAY == "pipe":
            sink.write(text(numbers))
            sink.flush()
            continue
        with lock:
            for first in range(0, len(numbers), 8000):
                body = numbers[first : first + 8000]
                heapq.heappush(bodies, (-time_of(abs(body[0])), body))
    if WAY == "pipe":
        sink.close()
        return pipe.wait() == 0
    while True:
        with lock:
            if not bodies and not counts["in flight"]:
                return True
        time.sleep(0.1)


def exported(name: str) -> bytearray:
    while not (FOLDER / name).exists():
        time.sleep(0.3)
    seen, rivals = bytearray(ROWS), set()
    lines = subprocess.Popen(
        f"zcat {FOLDER / name} | grep ^{WAY}-", shell=True, stdout=subprocess.PIPE
    )
    assert lines.stdout
    for line in lines.stdout:
        vehicle, seconds, lat, lon, _ = line.split(b",", 4)
        at = round(float(seconds) * 1000)
        number = (at - START) // 10_000 * VEHICLES + int(vehicle[5:])
        got = round(float(lat) * 1e7), round(float(lon) * 1e7)
        if not 0 <= number < ROWS or at != time_of(number):
            fault("never sent", name, line)
        elif got == place(number):
            seen[number] += 1
        elif (
            name == "late.csv.gz"
            and told[number] & RIVAL_MAY_BE_KEPT
            and (got[0] - 256, got[1]) == place(number)
            and number not in rivals
        ):
            rivals.add(number)
        else:
            fault("altered, or a refused rival", name, line, told[number])
    return seen


def judge() -> None:
    plain, late = exported("plain.csv.gz"), exported("late.csv.gz")
    for (flags, once, with_late), count in Counter(zip(told, plain, late)).items():
        state = f"told {flags & 3}, exported {once}, with late rows {with_late}"
        counts[state] += count
        if with_late != 1 or once > 1 or (flags & SAVED and not once):
            first = next(
                it
                for it in range(ROWS)
                if (told[it], plain[it], late[it]) == (flags, once, with_late)
            )
            fault(state, count, text([first]))


shunned = [0.0] * 3
if not send():
    fault("`convoy send` failed")
(FOLDER / f"{WAY}.sent").touch()
judge()
log(WAY, ROWS, dict(sorted(counts.items())), "WRONG:" if wrong else "held", dict(wrong))
