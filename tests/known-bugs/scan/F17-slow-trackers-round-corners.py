#!/usr/bin/env python3
"""Convoys that never part get new IDs at corners, if all their trackers report only every 30 s.

Thirty convoys of five, 12 m apart, turn every 100 s. No fix is late. With --control the road is straight.
"""

import json, os, subprocess, sys, tempfile

CONVOYS, LEG_M = 30, 10**6 if "--control" in sys.argv else 2_200
rows = ["vehicle,time,lat,lon"]
for convoy in range(CONVOYS):
    for member in range(5):
        for second in range((5 * convoy + member) * 7 % 30, 900, 30):
            legs, rest_m = divmod(22 * (second + 3 * convoy) + 12 * member, LEG_M)
            east_m = (legs + 1) // 2 * LEG_M + rest_m * (1 - legs % 2)
            north_m = legs // 2 * LEG_M + rest_m * (legs % 2) + 20_000 * convoy
            rows.append("c%d-%d,%d,%.7f,%.7f" % (convoy, member, 1_780_000_000 + second, 1 + north_m / 111e3, 1 + east_m / 111e3))
with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
    print(*rows, sep="\n", file=file, flush=True)
    command = [os.environ.get("CONVOY", "target/release/convoy"), "scan", file.name, "--no-routes"]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
starts = [event for event in map(json.loads, lines) if event["type"] == "group.started"]
found = len({event["vehicles"][0].split("-")[0] for event in starts})
is_bug = not len(starts) == found == CONVOYS
print("%s: %d of %d convoys are found, under %d IDs" % ("BUG" if is_bug else "OK", found, CONVOYS, len(starts)))
sys.exit(is_bug)
