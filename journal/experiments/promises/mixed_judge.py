"""Compares the senders' record with sorted exports, field by field."""

import heapq
import itertools
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from cluster import close_ms
from verdicts import Verdicts


def shell(command: str, folder: Path) -> str:
    env = os.environ | {"LC_ALL": "C", "TMPDIR": str(folder)}
    words = ["bash", "-o", "pipefail", "-c", command]
    return subprocess.run(
        words, cwd=folder, env=env, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def ms_of(seconds: str) -> int:
    return int(seconds.replace(".", ""))


def lines_of(path: Path, source: str) -> Iterator[tuple[str, str, list[str]]]:
    """Each line's key, which ends in a comma so that it sorts as the line does, and its other fields."""
    with path.open() as file:
        for line in file:
            if source == "record":
                key, *rest = line[:-1].split("\t")
                yield key + ",", source, rest
            else:
                vehicle, time, lat, lon, received, details = line[:-1].split(",", 5)
                yield f"{vehicle},{time},", source, [f"{lat},{lon},{details}", received]


def judge_rows(
    folder: Path,
    erased: set[str],
    speed: int,
    grave_ms: list[tuple[int, int]],
    verdicts: Verdicts,
) -> None:
    """`grave_ms` are the spans with overload or several faulty nodes, in which `Timely` promises nothing."""
    names = {"record": "record.sorted", "plain": "plain.csv", "late": "late.csv"}
    merged = heapq.merge(*(lines_of(folder / name, it) for it, name in names.items()))
    expect, counts, slack_ms, margins_ms = (
        verdicts.expect,
        verdicts.counts,
        50 * speed,
        [0],
    )
    lag_ms = 0
    for key, lines in itertools.groupby(merged, lambda it: it[0]):
        found: dict[str, list[list[str]]] = {"record": [], "plain": [], "late": []}
        for _, source, fields in lines:
            found[source].append(fields)
        sent, plain, late = found.values()
        vehicle, time, _ = key.split(",")
        if vehicle in erased:
            expect("erasure", not plain and not late, "still there", key, found)
            continue
        closes_ms = close_ms(ms_of(time))
        new = [it for it in sent if it[1] == "new"]
        counts["exported"] += len(plain)
        counts["exported late"] += len(late)
        if plain:
            expect("NothingElse", len(plain) == 1, "twice", key, found)
            expect(
                "Durable",
                bool(new) and plain[0][0] == new[0][0],
                "altered, or never sent",
                key,
                found,
            )
            may_be_saved = any(
                it[2] == "saved" or it[3] != "1" or "retry" in it[2] for it in new
            )
            expect("NothingElse", may_be_saved, "refused, yet saved", key, found)
        if plain and new:
            first_ms, last_ms = (
                min(int(it[4]) for it in new),
                max(int(it[5]) for it in new),
            )
            received_ms = ms_of(plain[0][1])
            expect("received", received_ms < closes_ms, "after the close", key, found)
            if new[0][2] == "saved":
                # The cluster's clock is what two copies are known to have reached, which may lag by a second.
                lag_ms = max(lag_ms, first_ms - received_ms)
                expect(
                    "received",
                    first_ms - 1000 * speed <= received_ms <= last_ms + slack_ms,
                    "outside the request",
                    key,
                    found,
                )
        for value, _ in late:
            same = [it for it in sent if it[0] == value]
            is_due = any(
                it[2] == "kept" or it[3] != "1" or "retry" in it[2] or value[-1] != ","
                for it in same
            )
            expect("NothingElse", is_due, "a late row that was not kept", key, found)
        if late:
            places = [it[0].split(",")[:2] for it in plain + late if it[0][-1] == ","]
            expect(
                "LateIsKept",
                all(places.count(it) == 1 for it in places),
                "twice",
                key,
                found,
            )
            expect(
                "LateIsKept",
                len({it[0] for it in plain + late}) == len(plain + late),
                "an alarm twice",
                key,
                found,
            )
        for value, role, answer, _, first, last in sent:
            counts[f"{role}: {answer}"] += 1
            if answer.startswith("retry"):
                continue
            if answer == "saved":
                expect("Durable", bool(plain), "lost", key, found)
            if answer == "kept":
                stored = [it[0] for it in plain + late]
                place = value.rsplit(",", 3)[0] + ","
                is_there = (
                    value in stored
                    if role == "new"
                    else any(it.startswith(place) for it in stored)
                )
                expect("LateIsKept", is_there, "lost or altered", key, found)
                due_ms = closes_ms if role == "new" else closes_ms + 60_000
                expect(
                    "TrueStatus",
                    int(last) + slack_ms >= due_ms,
                    "late too soon",
                    key,
                    found,
                )
                if role == "new" and not any(
                    a <= int(last) and int(first) <= b for a, b in grave_ms
                ):
                    margins_ms.append(closes_ms - int(first))
                    expect(
                        "Timely",
                        margins_ms[-1] <= 3000 * speed,
                        "made late",
                        key,
                        found,
                    )
            allowed = {
                "new": ["saved", "kept"],
                "repeat": ["saved", "kept"],
                "rival": ["conflict conflict", "kept"],
                "bad": ["invalid invalid", "invalid ahead"],
                "ancient": ["late too_old"],
            }
            expect(
                "TrueStatus",
                answer in allowed[role],
                f"{role} got {answer}",
                key,
                found,
            )
    verdicts.figures["the most real ms that a late row had left"] = (
        max(margins_ms) // speed
    )
    verdicts.figures["the most real ms from `received` to the sending"] = (
        lag_ms // speed
    )
