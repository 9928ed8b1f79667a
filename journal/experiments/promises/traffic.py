"""What is to be sent, and when: a simulated town, odd trackers, and dirt on top of both."""

import random
from collections.abc import Iterator

from cluster import close_ms
from rows import Row, Stored

DAY_MS = 86_400_000
ODD_NAMES = [
    "x",
    "y" * 128,
    "y" * 127,
    "lkw-ü-車",
    "a,b",
    'q"q',
    "0123",
    "123",
    "acme::1",
]
ODD_NAMES += [f"odd-{n}" for n in range(21)]


def odd_trackers(dice: random.Random, start: int, end: int) -> Iterator[Stored]:
    """Tracks that strain an encoding by differences: leaps, edges of the map, standstills, bursts."""
    for number, name in enumerate(ODD_NAMES):
        time, lat, lon = start, 100_000_000 + number * 9_000_000, 1_799_999_000
        while time < end:
            burst = dice.random() < 0.01
            for _ in range(dice.randint(100, 400) if burst else 1):
                time += (
                    dice.randint(1, 3)
                    if burst
                    else dice.choice([1, 255, 256, 1000, 4096, 9999, 32768, 65536])
                )
                if not burst and dice.random() < 0.2:
                    time += 20_000 - time % 10_000 - dice.randint(0, 1)
                if number % 4 == 0:
                    lat = dice.choice(
                        [
                            -850_000_000,
                            850_000_000,
                            dice.randint(-849_999_999, 849_999_999),
                        ]
                    )
                    lon = dice.randint(-1_799_999_000, 1_799_999_000)
                elif number % 4 == 1:
                    lon = -lon
                elif number % 4 == 2:
                    lat += dice.choice([-1, 1]) * (
                        2 ** dice.randint(0, 17) - dice.randint(0, 1)
                    )
                speed = dice.choice([None, 0, 1, dice.randint(0, 9000)])
                heading = dice.choice([None, 0, 35_999, dice.randint(0, 35_999)])
                row = Row(name, time, lat, lon, speed, heading, dice.random() < 0.01)
                yield row, time + dice.randint(-25_000, 60_000)


def rival(dice: random.Random, row: Row) -> Row:
    """Another position at the same time, often one that a weak digest would take for the same."""
    step = dice.choice([1, 1, 256, 65_536, 2**24, dice.randint(1, 900)])
    north, east = dice.choice([(step, 0), (0, step), (step, step)])
    lat, lon = (
        row.lat - north * (1 if row.lat > 0 else -1),
        row.lon - east * (1 if row.lon > 0 else -1),
    )
    return row._replace(lat=lat, lon=lon, sos=False)


def dirty(dice: random.Random, clean: list[Stored]) -> Iterator[Stored]:
    for row, due in clean:
        close, draw = close_ms(row.time), dice.random()
        if draw < 0.02:
            due = close + dice.randint(-1500, 500)
        elif draw < 0.03:
            due = close + dice.randint(0, 200_000)
        elif draw < 0.07:
            due = row.time + dice.randint(0, 40_000)
        yield row, due
        while dice.random() < 0.15:
            again = dice.choice(
                [
                    due,
                    due + dice.randint(0, 30_000),
                    close + dice.randint(-1000, 75_000),
                    close + dice.randint(0, 600_000),
                ]
            )
            yield row if dice.random() < 0.6 else rival(dice, row), again
        if draw > 0.994:
            plain = row._replace(sos=False)
            yield (
                dice.choice(
                    [
                        plain._replace(lat=0, lon=0),
                        plain._replace(lat=860_000_000),
                        plain._replace(time=row.time + DAY_MS),
                        plain._replace(time=row.time - 8 * DAY_MS),
                        plain._replace(
                            time=row.time - dice.randint(200_000, 6 * DAY_MS)
                        ),
                    ]
                ),
                due,
            )
