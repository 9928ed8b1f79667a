#!/usr/bin/env python3
"""Compares the rules of smaller-rules.patch on the same stories.

compare-rules.py TRIAL_PROGRAM FOLDER SUMO_FOLDER FIRST_SEED RULE...

The stories are written to FOLDER once. A RULE is a value of $TRIAL, such as `table=1`.
"""

import collections
import gzip
import json
import math
import os
import pickle
import subprocess
import sys
import zlib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

PROGRAM, FOLDER, SUMO, FIRST, *RULES = sys.argv[1:]
T0, BATCH = 1_780_300_800, 20
# How many stories each kind has. The first seven are those of `reference/tests/outages.rs`.
DRAWN = {"crowd": 80, "trickle": 40, "bend": 40, "convoy": 60, "large": 20}
DRAWN |= {"return": 20, "five": 60}
WRITTEN = {"roads": 120, "turn-off": 60, "scattered": 20, "lay-by": 40}
Group = tuple[int, str, str, set[str]]

# That script's stories, without its main part.
yards: dict[str, Any] = {"__name__": "yards", "__file__": __file__}
sys.argv = ["", "", "lay-by", ""]
exec(Path(__file__).with_name("queues-and-yards.py").read_text(), yards)  # noqa: S102


def run(file: Path, rule: str) -> list[Group]:
    kept = file.with_name(f"{file.name}.{rule}.gz")
    if not kept.exists():
        env = {"TRIAL": rule, "RAYON_NUM_THREADS": "1"}
        output = subprocess.check_output([PROGRAM, file], env=env)
        kept.write_bytes(gzip.compress(output, 1))
    rows = map(str.split, gzip.decompress(kept.read_bytes()).decode().splitlines())
    return [(int(t), name, kind, set(who.split(","))) for t, name, kind, who in rows]


def write(kind: str, seeds: range, heard: Path, cut: Path) -> dict[int, Any]:
    """Gives each story's end, and its true convoys."""
    stories: dict[int, Any] = {}
    with heard.open("w") as all_rows, cut.open("w") as sent_rows:
        if kind in DRAWN:
            for file, name in ((all_rows, "heard"), (sent_rows, "cut")):
                command = [PROGRAM, "write", kind, str(seeds[0]), str(seeds.stop), name]
                done = subprocess.run(
                    command, stdout=file, stderr=subprocess.PIPE, check=True
                )
            for seed, line in zip(seeds, done.stderr.splitlines()):
                five = [{f"c{seed}-v00{it}" for it in range(5)}] * (kind == "five")
                stories[seed] = (float(line.split()[1]), five)
            return stories
        for file in (all_rows, sent_rows):
            file.write("vehicle,time,lat,lon,received\n")
        yards["STORIES"], roads = kind, yards["roads"]
        roads["MODE"] = "leave" if kind == "turn-off" else "false"
        for index, seed in enumerate(seeds):
            if kind in ("roads", "turn-off"):
                story = roads["story"](seed)
                roads["write"](story, index, all_rows, sent_rows)
                stories[seed] = (story["end"], [])
            else:
                stories[seed] = (
                    1_600,
                    yards["write_yard"](seed, index, all_rows, sent_rows),
                )
    return stories


def first_found(groups: list[Group], pack: set[str]) -> float:
    for time, _, kind, members in groups:
        shared = len(members & pack)
        if kind == "Convoy" and shared >= 5 and 2 * shared > len(members):
            return time
    return math.inf


def stories(kind: str, first: int) -> list[tuple[str, str, str, float]]:
    heard, cut, notes = (
        Path(FOLDER, f"{kind}-{first}.{it}") for it in ("heard", "cut", "notes")
    )
    if not notes.exists():
        told = write(kind, range(first, first + BATCH), heard, cut)
        run(heard, "none=1")
        heard.unlink()
        notes.write_bytes(pickle.dumps(told))
    plain, counts = run(heard, "none=1"), []
    for rule in RULES:
        found = run(cut, rule)
        for seed, (end_s, packs) in pickle.loads(notes.read_bytes()).items():
            was, now = (
                [it for it in each if f"-c{seed}-" in it[1] and it[0] - T0 <= end_s]
                for each in (plain, found)
            )
            if kind == "turn-off":
                packs = [{name for it in was for name in it[3] if "-L" in name}]
            for pack in packs:
                if (due := first_found(was, pack)) < math.inf:
                    late = first_found(now, pack) - due
                    counts.append((kind, rule, "of", 1.0))
                    for limit in (0, 30, 90, 200, 9_999):
                        counts.append((kind, rule, f">{limit}", late > limit))
            if packs or len({it[1:3] for it in was}) != 1:
                continue
            wrong = {it[1:3] for it in now if it[2] != was[0][2]}
            most = max(collections.Counter(it[0] for it in now).values(), default=1)
            convoys = sum(it[1] == "Convoy" for it in wrong)
            counts += [
                (kind, rule, "of", 1),
                (kind, rule, "any", bool(wrong) or most > 1),
                (kind, rule, "convoy", convoys > 0),
                (kind, rule, "convoys", convoys + (most - 1) * (kind == "convoy")),
            ]
    return counts


def sumo(name: str, percent: int) -> list[tuple[str, str, str, float]]:
    """So many of the trackers are out for 4 minutes in every 12."""
    file = Path(FOLDER, f"{name}-{percent}.cut")
    if not file.exists():
        with gzip.open(f"{SUMO}/{name}.csv.gz", "rt") as rows, file.open("w") as out:
            out.write(next(rows))
            for row in rows:
                vehicle, time = row.split(",")[:2]
                is_victim = zlib.crc32(vehicle.encode()) % 100 < percent
                out.write("" if is_victim and float(time) % 720 < 240 else row)
    with gzip.open(f"{SUMO}/{name.split('-')[0]}.truth.json.gz", "rt") as text:
        truth = json.load(text)

    def score(rule: str) -> tuple[list[float], int]:
        listed = collections.defaultdict(list)
        convoys, true = set(), set()
        for end, group, kind, members in run(file, rule):
            listed[end].append(members)
            if kind == "Convoy" and group not in true:
                convoys.add(group)
                for time in range(end - 30, end + 31, 10):
                    for near in truth["near"].get(str(time), ()):
                        if len(members.intersection(near)) >= 5:
                            true.add(group)
        firsts = [
            min(
                (
                    end
                    for end, who in episode
                    if any(len(it.intersection(who)) >= 5 for it in listed[end])
                ),
                default=math.inf,
            )
            for episode in truth["episodes"]
        ]
        return firsts, len(convoys - true)

    plain, counts, kind = score("none=1")[0], [], f"sumo{percent}"
    for rule in RULES:
        firsts, false = score(rule)
        counts.append((kind, rule, "false", float(false)))
        for was, now in zip(plain, firsts):
            counts += [
                (kind, rule, "of", was < math.inf),
                (kind, rule, "lost", was < now == math.inf),
                (kind, rule, "later", was < now < math.inf),
            ]
    return counts


if __name__ == "__main__":
    only = os.environ.get("ONLY", "")
    table: Any = collections.defaultdict(collections.Counter)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = [
            pool.submit(sumo, f"{name}-{noise}", percent)
            for percent in (0, 20, 50)
            for name in ("city", "motorway", "rural")
            for noise in ("mild", "harsh")
            if only != "stories"
        ]
        jobs += [
            pool.submit(stories, kind, int(FIRST) + at)
            for kind, count in (DRAWN | WRITTEN).items()
            for at in range(0, count, BATCH)
            if only != "sumo"
        ]
        for job in jobs:
            for kind, rule, what, count in job.result():
                table[kind, rule][what] += int(count)
    for (kind, rule), row in table.items():
        print(f"{kind:10}{rule:36}", *(f"{it} {count:<4}" for it, count in row.items()))
