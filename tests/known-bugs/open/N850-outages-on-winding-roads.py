#!/usr/bin/env python3
"""An outage makes convoys of a queue that drives off (N850), or of a column on hairpin bends (N851).

Each seed is a crowd on a winding road, which `scan` gets with an outage and without. $SEEDS is a list or a range, such as
`114,167` or `0..600`. With one seed the events are printed. With $LEAVE, five turn off during the outage.
"""

import collections, random

from rules_kit import *

SEEDS = os.environ.get("SEEDS", "114,167,41,24")
SEEDS = range(*map(int, SEEDS.split(".."))) if ".." in SEEDS else [int(it) for it in SEEDS.split(",")]
MODE = "leave" if os.environ.get("LEAVE") else "false"
T0, STEP = 1_780_300_800, 5.0


def road(dice, shape, speed):
    """A point and a heading every 5 m. No bend takes over 1.5 m/s2 at that speed."""
    tightest, points, x, y, heading, left, curve = max(25, speed * speed / 1.5), [], 0, 0, 0, 0, 0
    radius = tightest * dice.uniform(1, 5)
    for k in range(7000):
        if left <= 0:
            side = -1 if heading > 0 else 1
            if shape == "straight" or (curve and shape in ("corners", "hairpins")):
                curve, left = 0, dice.uniform(300, 1500)
            elif shape == "esses":
                curve = side / radius
                left = (abs(heading) + dice.uniform(0.4, 1.2)) * radius
            elif shape == "corners":
                curve, left = side / tightest, math.pi / 2 * tightest
            elif shape == "hairpins":
                curve, left = side / max(tightest, 100), (abs(heading) + 1.5) * max(tightest, 100)
            else:
                curve, left = 1 / max(radius, 900), 1e9
        heading += curve * STEP
        x, y, left = x + STEP * math.cos(heading), y + STEP * math.sin(heading), left - STEP
        points.append((x, y, heading))
    return points


def story(seed):
    dice = random.Random(seed)
    it = dict(
        seed=seed, shape=dice.choice(["straight", "esses", "corners", "hairpins", "ring"]), speed=round(dice.uniform(2, 25), 1)
    )
    it |= dict(lanes=dice.choice([1, 2, 3]), size=dice.randint(70, 180), spacing=round(dice.uniform(12, 25)))
    it |= dict(rates=dice.choice([(5, 5), (10, 10), (20, 20), (30, 30), (2, 30)]), share=round(dice.uniform(0.2, 0.72), 2))
    it |= dict(pace=dice.choice(["steady", "steady", "brakes", "stops", "sets off"]), start=round(dice.uniform(280, 320)))
    it |= dict(length=round(dice.uniform(40, 300)), flaps=dice.random() < 0.25, backlog=dice.random() < 0.5)
    it["change"] = it["start"] + round(dice.uniform(-30, 90))
    it["leave"] = it["start"] + round(dice.uniform(-20, it["length"]))
    it["end"] = it["start"] + it["length"] + (260 if MODE == "false" else 420)
    return it


def way(it, t):
    before, after = {"steady": (1, 1), "brakes": (1, 0.3), "stops": (1, 0), "sets off": (0, 1)}[it["pace"]]
    u = max(0, t - it["change"])
    ramp = u * u / 60 if u < 30 else u - 15
    return it["speed"] * (before * t + (after - before) * ramp)


def write(it, place_in_file, heard, cut):
    dice = random.Random(-it["seed"] - 1)
    points, lat0, lon0 = road(dice, it["shape"], it["speed"]), 10 + place_in_file // 10 * 1.0, place_in_file % 10 * 1.0
    east = 111_195 * math.cos(math.radians(lat0))
    first_leaver = dice.randrange(it["size"] // it["lanes"] - 5) * it["lanes"]

    def place(vehicle, t):
        at = (way(it, t) + vehicle // it["lanes"] * it["spacing"]) / STEP
        (x0, y0, heading), (x1, y1, _), part, side = points[int(at)], points[int(at) + 1], at % 1, 4 * (vehicle % it["lanes"])
        return x0 + part * (x1 - x0) - side * math.sin(heading), y0 + part * (y1 - y0) + side * math.cos(heading), heading

    for vehicle in range(it["size"]):
        leaves = MODE == "leave" and (vehicle - first_leaver) in range(0, 5 * it["lanes"], it["lanes"])
        every, delay, is_victim = (
            dice.uniform(*it["rates"]),
            dice.choice([0.5, 2, 20]),
            dice.random() < it["share"] and not leaves,
        )
        name, phase = f"c{it['seed']}-{'L' if leaves else 'v'}{vehicle}", dice.uniform(1, every)
        for t in [0] + [phase + k * every for k in range(int((it["end"] + 50) / every))]:
            x, y, _ = place(vehicle, min(t, it["leave"]) if leaves else t)
            if leaves and t > it["leave"]:
                heading, u = place(first_leaver, it["leave"])[2] - 1.3, t - it["leave"]
                x, y = x + 14 * u * math.cos(heading), y + 14 * u * math.sin(heading)
            row = "%s,%.3f,%.7f,%.7f," % (
                name,
                T0 + t,
                lat0 + (y + dice.gauss(0, 3)) / 111_195,
                lon0 + (x + dice.gauss(0, 3)) / east,
            )
            heard.write(row + "%.3f\n" % (T0 + t + delay))
            since = t - it["start"]
            if not (is_victim and 0 <= since < it["length"] and not (it["flaps"] and since % 100 > 70)):
                cut.write(row + "%.3f\n" % (T0 + t + delay))
            elif it["backlog"]:
                cut.write(row + "%.3f\n" % (T0 + it["start"] + it["length"] + delay))


def groups(file):
    done = subprocess.run([CONVOY, "scan", file, "--no-routes", "--threads", "1"], capture_output=True, text=True, check=True)
    found, members, kinds = collections.defaultdict(list), collections.defaultdict(set), {}
    for event in map(json.loads, done.stdout.splitlines()):
        if len(SEEDS) == 1:
            print(
                os.path.basename(file),
                event["slice"] * 10 + 10 - T0,
                {
                    k: (v if not isinstance(v, list) or len(v) < 8 else len(v))
                    for k, v in event.items()
                    if k in ("type", "id", "kind", "vehicles", "joined", "left", "from", "reason", "size")
                },
            )
        if event["type"] in ("group.started", "group.changed"):
            who = members[event["id"]] = (members[event["id"]] | set(event.get("vehicles", []) + event.get("joined", []))) - set(
                event.get("left", [])
            )
            if kinds.get(event["id"], "crowd") == "crowd" or len(who) == 5:
                found[int(min(who)[1:].split("-")[0])].append(
                    (event["slice"] * 10 + 10 - T0, event["kind"], sorted(who), event["type"][6:])
                )
            kinds[event["id"]] = event["kind"]
    return found


counts = collections.Counter()
for first in range(0, len(SEEDS), 25):
    stories = [story(seed) for seed in SEEDS[first : first + 25]]
    with tempfile.TemporaryDirectory() as folder:
        with open(folder + "/heard.csv", "w") as heard, open(folder + "/cut.csv", "w") as cut:
            for file in (heard, cut):
                file.write("vehicle,time,lat,lon,received\n")
            for index, it in enumerate(stories):
                write(it, index, heard, cut)
        plain, out = groups(folder + "/heard.csv"), groups(folder + "/cut.csv")
    for it in stories:
        small = lambda all: [
            (t, kind, len(who), how)
            for t, kind, who, how in all[it["seed"]]
            if kind != "crowd" and t <= it["end"] and not all_of(who)
        ]
        all_of = lambda who: all("-L" in name for name in who)
        five = lambda all: min(
            [t for t, kind, who, _ in all[it["seed"]] if sum("-L" in name for name in who) == 5 == len(who)], default=None
        )
        if small(plain) or not plain[it["seed"]]:
            counts["not a crowd anyway"] += 1
            continue
        counts["stories"] += 1
        if small(out):
            counts["false"] += 1
            print("FALSE", small(out), it, flush=True)
        if MODE == "leave" and five(plain):
            late = five(out) and five(out) - five(plain)
            counts[
                "hidden"
                if late is None
                else "no later"
                if late <= 0
                else "within 30 s"
                if late <= 30
                else "within 90 s"
                if late <= 90
                else "later"
            ] += 1
            if late is None or late > 90:
                print("LATE", late, five(plain), it, flush=True)
verdict(counts["false"] or counts["hidden"], str(dict(counts)))
