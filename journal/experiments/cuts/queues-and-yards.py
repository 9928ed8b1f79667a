#!/usr/bin/env python3
"""Compares the trials of queues-and-yards.patch with the rule before them, in `convoy reference`.

queues-and-yards.py CONVOY STORIES FIRST..END TRIAL...

A trial with a slash is another build, whose `scan` is run. STORIES is one of
  queues, hairpins       those of N850's script whose crowd sets off, or drives through hairpins
  leave-queues, leave-hairpins      the same, with five that turn off
  long-queues            those queues, with outages that are 400 s longer
  twins                  those queues, but the silent never move, so the heard are true convoys
  block, scattered, lay-by          20 to 45 leave a silent yard in one to three packs
"""

import collections
import json
import math
import os
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any, TextIO

CONVOY, STORIES, SPAN, *TRIALS = sys.argv[1:]
T0 = 1_780_300_800
# Each story's groups: the time, the kind and the members.
Groups = dict[int, list[tuple[int, str, set[str]]]]

# N850's script has no main function, so only its definitions are run.
script = (
    Path(__file__).parents[3] / "tests/known-bugs/open/N850-outages-on-winding-roads.py"
)
roads: dict[str, Any] = {"os": os, "math": math}
exec(  # noqa: S102
    script.read_text().split("def groups")[0].replace("from rules_kit import *", ""),
    roads,
)
roads["MODE"] = "leave" if STORIES.startswith("leave") else "false"
IS_YARD = STORIES in ("block", "scattered", "lay-by")


def road_story(seed: int) -> Any:
    it = roads["story"](seed)
    if STORIES == "long-queues":
        it["length"] += 400
        it["end"] += 400
    return it


def write_yard(seed: int, index: int, heard: TextIO, cut: TextIO) -> list[set[str]]:
    """Each leaver drives straight to the gate, and passes it in its turn. Gives the packs."""
    dice = random.Random(seed)
    size, count, packs = (
        dice.randint(60, 160),
        dice.randint(20, 45),
        dice.choice([1, 2, 2, 3]),
    )
    width = dice.randint(1, 2) if STORIES == "lay-by" else dice.randint(3, 12)
    along, across = dice.uniform(12, 25), dice.uniform(4, 15)
    speed, spacing, pause = (
        dice.uniform(8, 20),
        dice.uniform(15, 40),
        dice.uniform(8, 20),
    )
    rates = dice.choice([(5, 5), (10, 10), (20, 20), (30, 30), (2, 30)])
    share = dice.choice([1, 1, 0.95, 0.8])
    start = dice.uniform(280, 320)
    leave = start + dice.uniform(20, 150)
    if STORIES == "scattered" or STORIES == "lay-by" and dice.random() < 0.5:
        leavers = sorted(dice.sample(range(size), count))
    elif STORIES == "lay-by":
        # Each pack stands together, with others between.
        between = dice.randint(0, (size - count) // packs)
        leavers = [rank + rank * packs // count * between for rank in range(count)]
    else:
        first = dice.randrange(size - count)
        leavers = list(range(first, first + count))
    spots = [(-20 - it // width * along, it % width * across) for it in range(size)]
    turns = [
        rank * spacing / speed + rank * packs // count * pause for rank in range(count)
    ]
    lead = max(
        math.hypot(*spots[it]) / speed - turn for it, turn in zip(leavers, turns)
    )
    lat0, lon0 = 10 + index // 10, index % 10
    east = 111_195 * math.cos(math.radians(lat0))
    names: list[set[str]] = [set() for _ in range(packs)]
    for vehicle, spot in enumerate(spots):
        name, passes = f"c{seed}-v{vehicle}", math.inf
        if vehicle in leavers:
            rank = leavers.index(vehicle)
            passes = leave + lead + turns[rank]
            names[rank * packs // count].add(name)
        every, delay = dice.uniform(*rates), dice.choice([0.5, 2, 20])
        is_victim = vehicle not in leavers and dice.random() < share
        phase = dice.uniform(1, every)
        for t in [0.0] + [phase + k * every for k in range(int(1_650 / every))]:
            past = speed * (t - passes)
            part = min(1, -past / math.hypot(*spot))
            x, y = (past, 0.0) if past > 0 else (spot[0] * part, spot[1] * part)
            lat, lon = lat0 + dice.gauss(y, 3) / 111_195, lon0 + dice.gauss(x, 3) / east
            row = f"{name},{T0 + t:.3f},{lat:.7f},{lon:.7f},{T0 + t + delay:.3f}\n"
            heard.write(row)
            if not is_victim or t < start:
                cut.write(row)
    return names


def park_the_silent(heard: Path, cut: Path) -> None:
    """From its first missing fix on, each silent vehicle stays where it was last heard."""
    sent = set(cut.read_text().splitlines())
    rows, places, silent = [], {}, set()
    for row in heard.read_text().splitlines():
        name, time, lat, lon, received = row.split(",")
        if row not in sent:
            silent.add(name)
        if name not in silent:
            places[name] = f"{lat},{lon}"
        rows.append(f"{name},{time},{places[name]},{received}\n")
    heard.write_text("".join(rows))


def groups(file: Path, trial: str) -> Groups:
    command = [trial, "scan"] if "/" in trial else [CONVOY, "reference"]
    command += [str(file), "--no-routes", "--groups", "--threads", "1"]
    output = subprocess.check_output(
        command, env={"TRIAL": trial}, stderr=subprocess.DEVNULL
    )
    found: Groups = collections.defaultdict(list)
    for row in map(json.loads, output.splitlines()):
        time = int(datetime.fromisoformat(row["slice_end"]).timestamp()) - T0
        seed = int(row["vehicles"][0][1:].split("-")[0])
        found[seed].append((time, row["kind"], set(row["vehicles"])))
    return found


def first_found(found: Groups, seed: int, pack: set[str]) -> float:
    """When five of a pack are first in a convoy that is mostly theirs, or has all of them."""
    for time, kind, members in found[seed]:
        shared = len(members & pack)
        if (
            kind == "convoy"
            and shared >= 5
            and 2 * shared > min(len(members), len(pack))
        ):
            return time
    return math.inf


def false_groups(found: Groups, it: Any) -> list[tuple[int, str, set[str]]]:
    small = [
        group
        for group in found[it["seed"]]
        if group[1] != "crowd" and group[0] <= it["end"]
    ]
    return [group for group in small if not all("-L" in name for name in group[2])]


def run(seeds: list[int]) -> list[tuple[str, str, int, float]]:
    """Gives what befell each story: the trial, the outcome, the seed and any delay."""
    packs: dict[int, list[set[str]]] = {}
    with tempfile.TemporaryDirectory() as folder:
        heard, cut = Path(folder, "heard.csv"), Path(folder, "cut.csv")
        with heard.open("w") as all_rows, cut.open("w") as sent_rows:
            for file in (all_rows, sent_rows):
                file.write("vehicle,time,lat,lon,received\n")
            for index, seed in enumerate(seeds):
                if IS_YARD:
                    packs[seed] = write_yard(seed, index, all_rows, sent_rows)
                else:
                    roads["write"](road_story(seed), index, all_rows, sent_rows)
        plain = groups(heard, "")
        outcomes = {trial: groups(cut, trial) for trial in ["", *TRIALS]}
        twins: Groups = {}
        if STORIES == "twins":
            park_the_silent(heard, cut)
            twins = groups(heard, "")
    notes: list[tuple[str, str, int, float]] = []
    for seed in seeds:
        if not IS_YARD:
            it = road_story(seed)
            if false_groups(plain, it) or not plain[seed]:
                continue
            wrong = [
                trial for trial, found in outcomes.items() if false_groups(found, it)
            ]
            notes += [(trial, "false", seed, 0) for trial in wrong]
            five = {
                name
                for _, _, members in plain[seed]
                for name in members
                if "-L" in name
            }
            packs[seed] = [five] if five else []
            if STORIES == "twins" and "" in wrong:
                time, _, piece = false_groups(outcomes[""], it)[0]
                # The two worlds send the same fixes only until the first of the silent is heard again.
                is_alike = time + 45 <= it["start"] + (
                    70 if it["flaps"] else it["length"]
                )
                if is_alike:
                    notes.append(("", "false before any is back", seed, 0))
                if is_alike and first_found(twins, seed, piece) < math.inf:
                    notes.append(("", "true in the twin", seed, 0))
        notes.append(("", "stories", seed, 0))
        for pack in packs[seed]:
            was = first_found(outcomes[""], seed, pack)
            due = first_found(plain, seed, pack)
            if due == math.inf:
                continue
            notes.append(("", "true convoys", seed, 0))
            if was > due + 300:
                notes.append(
                    ("", "over 5 minutes late for the outage", seed, was - due)
                )
            for trial in TRIALS:
                now = first_found(outcomes[trial], seed, pack)
                if now > due + 300:
                    notes.append(
                        (trial, "over 5 minutes late for the outage", seed, now - due)
                    )
                if now != was:
                    notes.append(
                        (trial, "later" if now > was else "sooner", seed, now - was)
                    )
    return notes


def is_wanted(seed: int) -> bool:
    it = road_story(seed)
    if "hairpins" in STORIES:
        return bool(it["shape"] == "hairpins" and it["pace"] != "sets off")
    return IS_YARD or it["pace"] == "sets off"


if __name__ == "__main__":
    wanted = list(filter(is_wanted, range(*map(int, SPAN.split("..")))))
    table = collections.defaultdict(list)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for notes in pool.map(
            run, [wanted[at : at + 8] for at in range(0, len(wanted), 8)]
        ):
            for trial, outcome, seed, delay in notes:
                table[trial or "before", outcome].append(
                    f"{seed}:{delay}" if delay else str(seed)
                )
    for (trial, outcome), cases in sorted(table.items()):
        print(STORIES, trial, outcome, len(cases), " ".join(cases[:30]), sep=" | ")
