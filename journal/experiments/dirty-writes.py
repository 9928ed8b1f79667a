#!/usr/bin/env python3
"""Sends dirty rows to three nodes that are killed and paused, and checks every answer.

dirty-writes.py CONVOY PORT SEED SECONDS
"""

import csv
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from http.client import HTTPException
from urllib.request import Request, urlopen

CONVOY = sys.argv[1]
PORT, SEED, SECONDS = map(int, sys.argv[2:])
URLS = [f"http://127.0.0.1:{PORT + node}" for node in range(3)]
# The vehicle, the time in ms, and the latitude in units of 1e-5 degrees.
Row = tuple[str, int, int]
answers: list[tuple[Row, str]] = []


def start(folder: str, node: int) -> subprocess.Popen[bytes]:
    peers = [f"127.0.0.1:{PORT + 50 + it}" for it in range(3)]
    flags = (
        f"node --data {folder}/{node} --machine m{node} --cores 2 --memory 2GiB "
        f"--listen 127.0.0.1:{PORT + node} --peer-listen {peers[node]} "
        f"--seeds {','.join(peers)} --log error --slice-ms 2000 --lateness-ms 8000 "
        "--duration-ms 6000"
    )
    environment = os.environ | {"CONVOY_AUTO_INIT": "true"}
    return subprocess.Popen([CONVOY, *flags.split()], env=environment)


def draw(dice: random.Random) -> Row:
    if answers and dice.random() < 0.25:
        back = dice.randrange(min(len(answers), dice.choice([50, 5000, 500_000])))
        vehicle, time_ms, lat = answers[-1 - back][0]
        return vehicle, time_ms, lat + dice.choice([0, 0, 1, -1])
    number = dice.randrange(dice.choice([12, 600, 100_000]))
    age_ms = dice.randint(*dice.choice([(0, 999), (-35_000, 14_000), (0, 200_000)]))
    time_ms = int(time.time() * 1000) - age_ms
    time_ms -= time_ms % dice.choice([1, 500, 1000])
    lat = 1_000_000 + number // 6 * 300 + time_ms // 100 % 1_000_000
    return f"v{number}" + "x" * (number % 40), time_ms, lat


def post(url: str, rows: list[Row]) -> list[Row]:
    """Returns the rows to send again."""
    lines = (f"{id},{ms},{lat / 1e5:.5f},13\n" for id, ms, lat in rows)
    body = ("vehicle,time,lat,lon\n" + "".join(lines)).encode()
    path, headers = "/v1/positions?per_row=true", {"Content-Type": "text/csv"}
    fates = ["saved"] * len(rows)
    try:
        with urlopen(Request(url + path, body, headers), timeout=3) as answer:
            for it in json.load(answer)["refused"]:
                fates[it["index"]] = "kept" if it.get("kept") else it["status"]
    except (OSError, HTTPException):
        fates = ["retry"] * len(rows)
    answers.extend(zip(rows, fates))
    return [row for row, fate in zip(rows, fates) if fate == "retry"]


def send(seed: int, end: float) -> None:
    dice = random.Random(seed)
    rows: list[Row] = []
    while time.time() < end:
        # All senders fall silent together, so that the logs rest.
        if time.time() % 25 < 17:
            rows += [draw(dice) for _ in range(dice.choice([1, 20, 400]))]
            rows = post(dice.choice(URLS), rows)[:2000]
        time.sleep(dice.random() / 20)


def order(words: str) -> subprocess.CompletedProcess[str]:
    command = [CONVOY, *words.split(), "--url", ",".join(URLS)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True)


def export(words: str) -> Counter[Row]:
    return Counter(
        (
            it["vehicle"],
            round(float(it["time"]) * 1000),
            round(float(it["lat"]) * 1e5),
        )
        for it in csv.DictReader(order(words).stdout.splitlines())
    )


def check() -> bool:
    order("status --wait 90")
    timely, whole = export("export"), export("export --late")
    times = Counter(row[:2] for row in timely.elements())

    def told(*fates: str) -> set[Row]:
        return {row for row, fate in answers if fate in fates}

    faults = {
        "saved and missing": told("saved") - set(timely),
        "kept and missing": told("kept", "saved") - set(whole),
        "twice": {row for row in whole if whole[row] > 1 or times[row[:2]] > 1},
        "refused and saved": set(timely) - told("saved", "retry"),
        "refused and kept": set(whole) - told("saved", "kept", "retry"),
        "in conflict and saved": told("conflict") & set(timely),
        "in conflict with nothing": {
            it for it in told("conflict") if not times[it[:2]]
        },
    }
    print(Counter(fate for _, fate in answers))
    for name, rows in faults.items():
        print(f"{name}: {len(rows)}", *sorted(rows)[:3])
    print(order("verify").stdout)
    return not any(faults.values())


def main(folder: str) -> bool:
    dice, nodes = random.Random(SEED), [start(folder, node) for node in range(3)]
    try:
        order("status --wait 90")
        end = time.time() + SECONDS
        seeds = range(SEED * 6, SEED * 6 + 6)
        senders = [threading.Thread(target=send, args=(it, end)) for it in seeds]
        for sender in senders:
            sender.start()
        while time.time() < end:
            time.sleep(dice.uniform(3, 9))
            victims = dice.sample(range(3), dice.choice([1, 1, 1, 1, 2, 3]))
            fault = dice.choice([signal.SIGKILL, signal.SIGSTOP])
            for node in victims:
                nodes[node].send_signal(fault)
            time.sleep(dice.uniform(0.2, 5))
            for node in victims:
                nodes[node].send_signal(signal.SIGCONT)
                if fault == signal.SIGKILL:
                    nodes[node].wait()
                    nodes[node] = start(folder, node)
        for sender in senders:
            sender.join()
        return check()
    finally:
        for process in nodes:
            process.kill()
            process.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        sys.exit(0 if main(temporary) else 1)
