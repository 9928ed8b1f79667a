#!/usr/bin/env python3
"""A model of `last_leg::drives`, for choosing the least path (F246). It prints the share of trucks that are raised."""

import math
import random
from collections.abc import Callable

LEG_M = 15 * 10 / 3.6
PATHS_M = [math.inf, 125, 100, 83]
RUNS = 10_000
Way = Callable[[range], list[float]]


def drives(times: range, points: list[tuple[float, float]]) -> list[bool]:
    """The verdict with each of PATHS_M."""

    def leg_start(end: int) -> int:
        return max(
            [k for k, time in enumerate(times) if time + 10 <= times[end]], default=0
        )

    def kmh(start: int) -> float:
        return math.dist(points[start], points[-1]) * 3.6 / (times[-1] - times[start])

    ends = [len(times) - 1]
    while ends[-1]:
        ends.append(leg_start(ends[-1]))
    start, chain = ends[1], [points[k] for k in ends]
    set_off = all(math.dist(points[k], points[-2]) >= LEG_M for k in (start, 0))
    roamed = all(
        sum(math.dist(end, it) >= 2 * LEG_M for it in points) >= 2 for end in chain[:2]
    )
    rests = (chain[:k] + chain[k + 1 :] for k in range(len(chain)))
    path_m = min(sum(map(math.dist, rest, rest[1:])) for rest in rests)
    return [
        kmh(start) >= 15 and (kmh(0) >= 15 or set_off or roamed or path_m >= it)
        for it in PATHS_M
    ]


def turns(kmh: float) -> Way:
    """It brakes and speeds up at 1.5 m/s2, and is cut off 12 to 30 s after the turn."""

    def way(times: range) -> list[float]:
        turn, mps = -random.uniform(12, 30), kmh / 3.6
        spans = (abs(time - turn) for time in times)
        return [0.75 * s * s if s < mps / 1.5 else mps * (s - mps / 3) for s in spans]

    return way


def parked(bad_m: float) -> Way:
    return lambda times: [0.0] * (len(times) - 1) + [bad_m]


random.seed(1)
for story, way, noise_m in [
    ("turns at 50 km/h", turns(50), 3),
    ("turns at 30 km/h", turns(30), 3),
    ("parked, 10 m of noise", parked(0), 10),
    ("the same, last fix 80 m out", parked(80), 10),
    ("15 m of noise, last fix 80 m out", parked(80), 15),
]:
    for every_s in 5, 10, 15:
        times, verdicts = range(-30, 1, every_s), []
        for _ in range(RUNS):
            points = [
                (random.gauss(it, noise_m), random.gauss(0, noise_m))
                for it in way(times)
            ]
            verdicts.append(drives(times, points))
        shares = (f"{100 * sum(it) / RUNS:.1f}" for it in zip(*verdicts, strict=True))
        print(f"| {story} | {every_s} s |", " | ".join(shares), "|")
