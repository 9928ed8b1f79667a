#!/usr/bin/env python3
"""Compares two builds on SUMO traffic in which a share of the trackers is out for 4 minutes in every 12.

outages-in-sumo.py FOLDER OLD NEW      FOLDER has the SUMO files and score.py
"""

import gzip
import json
import os
import subprocess
import sys
import tempfile
import zlib
from collections import defaultdict
from datetime import datetime
from typing import Any

folder, *builds = sys.argv[1:]
sys.path.insert(0, folder)
from score import score  # type: ignore[import-not-found]


def read(name: str) -> str:
    with gzip.open(f"{folder}/{name}", "rt") as file:
        return file.read()


def is_out(share: float, vehicle: str, time: str) -> bool:
    return zlib.crc32(vehicle.encode()) % 100 < 100 * share and float(time) % 720 < 240


def found(truth: Any, rows: list[Any]) -> list[Any]:
    """For each true group, the first slice in which it is reported, if any."""
    reported = defaultdict(list)
    for row in rows:
        reported[int(datetime.fromisoformat(row["slice_end"]).timestamp())].append(
            set(row["vehicles"])
        )
    return [
        next(
            (
                end
                for end, vehicles in episode
                if any(len(it.intersection(vehicles)) >= 5 for it in reported[end])
            ),
            None,
        )
        for episode in truth["episodes"]
    ]


for share in map(float, os.environ.get("SHARES", "0 0.2 0.5").split()):
    total: dict[str, int] = defaultdict(int)
    for name in ("city", "motorway", "rural"):
        truth = json.loads(read(f"{name}.truth.json.gz"))
        for kind in ("mild", "harsh"):
            head, *lines = read(f"{name}-{kind}.csv.gz").splitlines(keepends=True)
            with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
                file.writelines(
                    [head]
                    + [it for it in lines if not is_out(share, *it.split(",")[:2])]
                )
                file.flush()
                runs = [
                    subprocess.check_output(
                        [it, "scan", file.name, "--groups"], stderr=subprocess.DEVNULL
                    )
                    for it in builds
                ]
            old, new = ([json.loads(line) for line in it.splitlines()] for it in runs)
            for was, now in zip(found(truth, old), found(truth, new)):
                total["true groups"] += 1
                total["found before"] += was is not None
                total["lost"] += was is not None and now is None
                total["gained"] += was is None and now is not None
                total["later"] += None not in (was, now) and now > was
            for label, rows in (("before", old), ("now", new)):
                ids = len({it["id"] for it in rows if it["kind"] == "convoy"})
                total["convoys " + label] += ids
                total["false " + label] += round(
                    ids * (1 - score(truth, rows)["precision"])
                )
    print(share, dict(total))
