"""Scans one of this folder's files with each `truck-N` watched. The files are generated town traffic, with GPS noise."""

import csv
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL = "--control" in sys.argv


def read(name):
    with (Path(__file__).parent / name).open() as file:
        return list(csv.DictReader(file))


def trucks(rows):
    return sorted({row["vehicle"] for row in rows if row["vehicle"].startswith("truck")})


def named_cars(rows):
    """The trucks whose own car (`car-N` for `truck-N`) some event of theirs names."""
    with tempfile.TemporaryDirectory() as folder:
        feed, tags = Path(folder, "feed.csv"), Path(folder, "tags.csv")
        feed.write_text("\n".join([",".join(rows[0]), *(",".join(row.values()) for row in rows)]) + "\n")
        tags.write_text("vehicle,watched\n" + "".join(f"{truck},true\n" for truck in trucks(rows)))
        done = subprocess.run([os.environ["CONVOY"], "scan", feed, "--tags", tags, "--no-routes"], capture_output=True, text=True)
    if done.returncode:
        print(done.stderr)
        sys.exit(2)
    tails = [event for event in map(json.loads, done.stdout.splitlines()) if event["id"].startswith("tail-")]
    return [
        truck
        for truck in trucks(rows)
        if any(event["id"].endswith(truck) and truck.replace("truck", "car") in json.dumps(event) for event in tails)
    ]


def expect_no_tail(name):
    rows = read(name)
    if CONTROL:
        rows = [{**row, "lat": str(float(row["lat"]) + 0.05)} if row["vehicle"].startswith("car") else row for row in rows]
    named = named_cars(rows)
    print(f"{len(named)} of {len(trucks(rows))} innocent cars are called tails")
    sys.exit(bool(named))
