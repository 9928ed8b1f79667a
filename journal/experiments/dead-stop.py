"""How well a dead stop tells stuck coordinates from pinned ones, on the Warsaw buses.

usage: dead-stop.py polls-1.csv.gz

A run of repeated coordinates was stuck if it ends in a leap, and else standing. Every fix at speed
also stands for a tracker that sticks just there.
"""

import collections
import csv
import datetime
import gzip
import math
import sys

Spot = tuple[float, float]
Fix = tuple[float, Spot]
# The speed before the last leg, that of the last leg, and its length in seconds.
Approach = tuple[float, float, float]

tracks: dict[str, dict[float, Spot]] = collections.defaultdict(dict)
with gzip.open(sys.argv[1], "rt") as file:
    for row in csv.DictReader(file):
        try:
            time = datetime.datetime.fromisoformat(row["time_local"]).timestamp()
        except ValueError:
            continue
        spot = float(row["lon"]) * 68_100, float(row["lat"]) * 111_200
        tracks[row["vehicle"]][time] = spot


def speed(a: Fix, b: Fix) -> float:
    return math.dist(a[1], b[1]) / (b[0] - a[0])


def stops_dead(approach: Approach, before_mps: float, leg_s: float) -> bool:
    before, last, span_s = approach
    return before >= before_mps and last > max(5, 0.7 * before) and span_s <= leg_s


cases: dict[str, list[Approach]] = collections.defaultdict(list)
for track in tracks.values():
    fixes, at = sorted(track.items()), 2
    while at < len(fixes) - 1:
        end = at
        while end + 2 < len(fixes) and fixes[end + 1][1] == fixes[at][1]:
            end += 1
        view = [fix for fix in fixes[: at + 1] if fix[0] >= fixes[at][0] - 55]
        if len(view) >= 3:
            approach = (
                speed(view[0], view[-2]),
                speed(*view[-2:]),
                view[-1][0] - view[-2][0],
            )
            last, after = fixes[end : end + 2]
            leapt = math.dist(last[1], after[1]) > 100 + 15 * (after[0] - last[0])
            for least_s in 30, 120:
                if last[0] - fixes[at][0] >= least_s:
                    cases[f"{'stuck' if leapt else 'stood'} {least_s} s"].append(
                        approach
                    )
            if end == at and approach[1] > 5:
                cases["at speed"].append(approach)
        at = end + 1

for before_mps, leg_s in (0, 65), (0, 20), (2, 65), (2, 20), (5, 20):
    counts = [
        f"{name}: {sum(stops_dead(it, before_mps, leg_s) for it in of)}/{len(of)}"
        for name, of in sorted(cases.items())
    ]
    print(
        f"over {before_mps} m/s before, last leg within {leg_s} s:", ", ".join(counts)
    )
