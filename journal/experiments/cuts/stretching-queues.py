#!/usr/bin/env python3
"""Counts the false convoys in queues that set off in a wave, while 20 to 85% of their trackers are out.

stretching-queues.py FIRST..END CONVOY...

With $HEARD no tracker is out, which shows that each queue is one crowd.
"""

import collections
import json
import math
import os
import random
import subprocess
import sys
import tempfile
from collections.abc import Iterator

SPAN, *BUILDS = sys.argv[1:]
T0, END_S = 1_780_300_800, 1_000
IS_HEARD = bool(os.environ.get("HEARD"))


def queue(seed: int, index: int) -> Iterator[str]:
    """Each row starts a little after the one ahead, so its gap grows, to 45 m at most."""
    dice, noise = random.Random(f"queue{seed}"), random.Random(seed)
    rates = dice.choice([(5, 5), (10, 10), (10, 10), (20, 20), (2, 30)])
    start, has_backlog = round(dice.uniform(280, 320)), dice.random() < 0.3
    length, flaps = dice.choice([120, 240, 300, 400, 2000]), dice.random() < 0.15
    trickle = dice.choice([0, 0, 0, 60, 200])
    size, lanes = dice.randint(70, 260), dice.choice([1, 1, 2, 3])
    gap, speed = round(dice.uniform(7, 20)), round(dice.uniform(3, 20), 1)
    share = round(dice.uniform(0.2, 0.85), 2)
    is_scattered = dice.choice([True, True, False])
    go = start + round(dice.uniform(-30, 120))
    reaction = round(min(dice.uniform(0.8, 2), (45 - gap) / speed), 2)
    count = int(size * share)
    first = dice.randint(0, size - count)

    lat0, lon0 = 10 + index // 5 * 5, [0, 45, 90, 180, -90][index % 5]
    east = 111_195 * math.cos(math.radians(lat0))
    heading = noise.uniform(0, 6.28)
    cos, sin = math.cos(heading), math.sin(heading)
    for vehicle in range(size):
        is_victim = (
            dice.random() < share if is_scattered else first <= vehicle < first + count
        )
        lag = dice.uniform(0, trickle)
        row, lane = divmod(vehicle, lanes)
        every, delay = noise.uniform(*rates), noise.choice([0.5, 2, 20])
        phase = noise.uniform(1, every)
        for t in [0.0] + [phase + k * every for k in range(int(END_S / every))]:
            since = max(0, t - go - row * reaction)
            along = speed * (since**2 / 40 if since < 20 else since - 10) - row * gap
            x = along * cos - 4 * lane * sin + noise.gauss(0, 3)
            y = along * sin + 4 * lane * cos + noise.gauss(0, 3)
            received = t + delay
            is_back = flaps and (t - start) % 100 > 70
            if (
                is_victim
                and 0 <= t - start - lag < length
                and not (is_back or IS_HEARD)
            ):
                if not has_backlog or length > END_S:
                    continue
                received = start + trickle + length + delay
            lat, lon = lat0 + y / 111_195, (lon0 + x / east + 180) % 360 - 180
            yield f"queue{seed}-v{vehicle},{T0 + t:.3f},{lat:.7f},{lon:.7f},{T0 + received:.3f}\n"


seeds = range(*map(int, SPAN.split("..")))
convoys: dict[str, set[str]] = collections.defaultdict(set)
for at in range(0, len(seeds), 20):
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
        file.write("vehicle,time,lat,lon,received\n")
        for index, seed in enumerate(seeds[at : at + 20]):
            file.writelines(queue(seed, index))
        file.flush()
        for build in BUILDS:
            output = subprocess.check_output(
                [build, "scan", file.name, "--no-routes"], stderr=subprocess.DEVNULL
            )
            events = map(json.loads, output.splitlines())
            convoys[build] |= {it["id"] for it in events if it.get("kind") == "convoy"}
for build, ids in convoys.items():
    queues = {it.split("-")[1] for it in ids}
    print(f"{build}: {len(ids)} convoys in {len(queues)} of {len(seeds)} queues")
