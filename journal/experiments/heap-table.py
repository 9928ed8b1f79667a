#!/usr/bin/env python3
"""Sums the samples of heap-sampler.patch by function, in bytes a vehicle.

    heap-table.py BINARY heap-PID.txt VEHICLES [FROM_S UNTIL_S]

Build with frame pointers, and give the nodes HEAP_DIR.
"""

import bisect
import json
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

binary, samples, vehicles = sys.argv[1], Path(sys.argv[2]), float(sys.argv[3])
from_s, until_s = map(float, sys.argv[4:6] or ["0", "inf"])
listing = subprocess.check_output(["nm", "-Cn", "--defined-only", binary], text=True)
symbols = [(int(line[:16], 16), line[19:]) for line in listing.splitlines()]


def owner_of(stack: list[int]) -> str:
    names = (symbols[bisect.bisect_left(symbols, (at, "")) - 1][1] for at in stack)
    ours = (re.search(r"convoy_(\w+(::\w+)+)", name) for name in names)
    return " < ".join(list(dict.fromkeys(it[1] for it in ours if it))[:2])


owners: list[str] = []
moments: list[defaultdict[str, float]] = []
began_s, resident = 0.0, 0.0
for line in samples.read_text().splitlines():
    if line.startswith("S"):
        owners.append(owner_of(json.loads(line[2:])))
        continue
    _, at_s, resident_kib, *sums = line.split()
    began_s = began_s or float(at_s)
    if from_s <= float(at_s) - began_s <= until_s:
        resident = max(resident, int(resident_kib) * 1024 / vehicles)
        moments.append(defaultdict(float))
        for number, kib in (map(int, it.split(":")) for it in sums):
            moments[-1][owners[number]] += kib * 1024 / vehicles

peak = max(moments, key=lambda it: sum(it.values()))
print(f"live at the peak {sum(peak.values()):.0f}, resident {resident:.0f}")
print("least  at the peak  most")
for owner in sorted(set(owners), key=lambda it: -peak[it]):
    own = [moment[owner] for moment in moments]
    if max(own) >= 1.5:
        print(f"{min(own):5.1f} {peak[owner]:12.1f} {max(own):5.1f}  {owner}")
