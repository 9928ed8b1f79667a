#!/usr/bin/env python3
"""A theft is missed, of a truck that gets its plan while it sleeps and has no wild fix.

It prints how often `scan` errs on sixteen stories of thefts and honest trips. $SEED and $TRUCKS change them, and $LIST
is a part of a story's name, whose errors are listed.
"""

import collections, datetime, random

from rules_kit import *

SEED, N, LIST = int(os.environ.get("SEED", 1)), int(os.environ.get("TRUCKS", 4800)), os.environ.get("LIST")
T0 = 1_780_300_800
iso = lambda t: datetime.datetime.fromtimestamp(T0 + t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def drive(corners, top):
    """Places by the second along corners, pulling and braking at 1 m/s2, and slowing to 4 m/s at each corner."""
    out = []
    v = 0
    for k, (a, b) in enumerate(zip(corners, corners[1:])):
        length, s = math.dist(a, b), 0
        end_v = 0.5 if k == len(corners) - 2 else 4
        while s < length:
            out.append(tuple(p + (q - p) * s / length for p, q in zip(a, b)))
            v = min(top, v + 1, math.sqrt(end_v**2 + 2 * (length - s)))
            s += v
    return out + [corners[-1]]


KINDS = [
    "theft: parked",
    "theft: off on arrival",
    "theft: off while rolling in",
    "theft: last fix wild",
    "theft: last two wild",
    "theft: shunted, last fix wild",
    "theft: short sleep",
    "theft: wakes inside, last fix wild",
    "theft: jammed under its plan",
    "honest: left straight",
    "honest: left and turned",
    "honest: left long since",
    "honest: stays, wild fixes",
    "honest: passes",
    "honest: parked outside",
    "honest: called in and left",
]
rows, zones, plans, trucks = [], [], {}, {}
for k in range(N):
    d = random.Random(f"{SEED} {k}")
    kind, every, half, noise = (
        KINDS[k % len(KINDS)],
        d.choice([1, 2, 5, 10, 15, 20, 30, 60]),
        d.choice([40, 100, 200]),
        d.choice([3, 3, 8]),
    )
    lat0, lon0, turn = 20 + k // 100 * 0.3, k % 100 * 0.3, d.uniform(0, math.tau)

    def earth(x, y):
        x, y = x * math.cos(turn) - y * math.sin(turn), x * math.sin(turn) + y * math.cos(turn)
        return lat0 + y / 111_195, lon0 + x / 111_195 / math.cos(math.radians(lat0))

    spot = (d.uniform(-1, 1) * (half - 15), d.uniform(-1, 1) * (half - 15))
    gate, street, top = (half + 25, spot[1]), d.choice([-1, 1]), d.uniform(8, 16)
    way_in = drive([(half + 25, 900 * street) if d.random() < 0.6 else (half + 900, spot[1]), gate, spot], top)
    stand = lambda p, s: [p] * int(s)
    wild, wake, sleep_s = 0, (5000, 300), d.uniform(300, 900)
    past = lambda track, m: track[
        : next(i for i, p in enumerate(track) if max(map(abs, p)) > half + 1e-6 and math.dist(p, (half, spot[1])) > m) + 1
    ]
    if kind == "theft: parked":
        track = way_in + stand(spot, d.uniform(60, 400))
    elif kind == "theft: off on arrival":
        track = way_in + stand(spot, d.uniform(0, 10))
    elif kind == "theft: off while rolling in":
        track = way_in
    elif kind in ("theft: last fix wild", "theft: last two wild", "theft: wakes inside, last fix wild"):
        track, wild = way_in + stand(spot, d.uniform(3 * every + 10, 400)), 1 + ("two" in kind and every <= 5)
    elif kind == "theft: shunted, last fix wild":
        track, wild = stand(spot, 300) + drive([spot, (-spot[0], -spot[1])], 4) + stand((-spot[0], -spot[1]), d.uniform(0, 30)), 1
    elif kind == "theft: short sleep":
        track, sleep_s = stand(spot, 300), d.uniform(45, 120)
        wake = (half + 300, 0)
    elif kind == "theft: jammed under its plan":
        track = stand(spot, 300) + past(drive([spot, (6000, spot[1])], top), d.uniform(0, 100))
    elif kind == "honest: left straight":
        track = stand(spot, 300) + past(drive([spot, (6000, spot[1])], top), d.uniform(45, 400))
    elif kind == "honest: left and turned":
        track = stand(spot, 300) + past(drive([spot, (half + 45, spot[1]), (half + 45, 6000)], top), d.uniform(60, 400))
    elif kind == "honest: left long since":
        track = stand(spot, 300) + past(drive([spot, gate, (gate[0] + 2000, 6000)], top), d.uniform(1000, 3000))
    elif kind == "honest: stays, wild fixes":
        track, wild, wake = stand(spot, 300), 1, spot
    elif kind == "honest: passes":
        x = half + d.uniform(45, 120)
        track = [p for p in drive([(x, -3000), (x, 6000)], top) if p[1] < spot[1]]
    elif kind == "honest: parked outside":
        track = stand((half + d.uniform(50, 120), 0), 300)
    elif kind == "honest: called in and left":
        track = way_in + stand(spot, d.uniform(0, 40)) + past(drive([spot, (6000, spot[1])], top), d.uniform(45, 400))
    # The last fix falls at the end of the track, so that each story is what it says.
    asleep = 1000 + d.randrange(10)
    fixes = [(asleep - back, track[-1 - back]) for back in range(0, len(track), every)][::-1]
    angle, far = d.uniform(0, math.tau), d.uniform(80, 300)
    for i in range(1, wild + 1):
        t, (x, y) = fixes[-i]
        fixes[-i] = t, (x + far * math.cos(angle), y + far * math.sin(angle))
    later = (
        stand(spot, d.uniform(0, 5)) + drive([spot, (6000, spot[1])], top)[:300] if "wakes inside" in kind else stand(wake, 300)
    )
    fixes += [(asleep + sleep_s + s, later[s]) for s in range(0, len(later), every)]
    name = f"t{k}"
    rows += [
        "%s,%.3f,%.7f,%.7f,%.3f\n" % (name, T0 + t, *earth(x + d.gauss(0, noise), y + d.gauss(0, noise)), T0 + t + 1)
        for t, (x, y) in fixes
    ]
    ring = [earth(x * half, y * half)[::-1] for x, y in [(-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1)]]
    zones.append({"type": "Feature", "properties": {"name": name}, "geometry": {"type": "Polygon", "coordinates": [ring]}})
    begins = 100 if "its plan" in kind or ("stays" in kind and d.random() < 0.5) else asleep + d.uniform(5, sleep_s - 5)
    plans[name] = {"vehicles": [name], "secure_zones": [name], "from": iso(begins)}
    trucks[name] = (
        kind,
        every,
        f"half {half} noise {noise} spot {spot[0]:.0f},{spot[1]:.0f} plan +{begins - asleep:.0f} sleep {sleep_s:.0f} "
        + str(
            [(t - asleep, round(x), round(y)) for t, (x, y) in fixes if t <= asleep][
                -1 : -max(5, 45 // every) : -max(1, 5 // every)
            ]
        ),
    )
rows += [f"beat,{T0 + t},10,10,{T0 + t}\n" for t in range(0, 2400, 5)]
with tempfile.TemporaryDirectory() as f:
    open(f + "/f.csv", "w").write("vehicle,time,lat,lon,received\n" + "".join(rows))
    json.dump({"type": "FeatureCollection", "features": zones}, open(f + "/z.json", "w"))
    json.dump({"plans": plans}, open(f + "/p.json", "w"))
    done = subprocess.run(
        [CONVOY, "scan", f + "/f.csv", "--no-routes", "--threads", "1", "--zones", f + "/z.json", "--plans", f + "/p.json"],
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stderr
exits = {
    e["vehicle"] for e in map(json.loads, done.stdout.splitlines()) if e["type"] == "guard.started" and e["reason"] == "exit"
}
table = collections.defaultdict(lambda: [0, 0])
for name, (kind, every, words) in trucks.items():
    wrong = (name in exits) != kind.startswith("theft")
    table[kind, every][0] += wrong
    table[kind, every][1] += 1
    if wrong and LIST and LIST in kind:
        print(kind, name, every, words)
print("%-36s" % "wrong, by seconds between fixes", *("%7d" % e for e in [1, 2, 5, 10, 15, 20, 30, 60]))
for kind in KINDS:
    print("%-36s" % kind, *("%3d/%-3d" % tuple(table[kind, e]) for e in [1, 2, 5, 10, 15, 20, 30, 60]))
missed = sum(wrong for (kind, _), (wrong, _) in table.items() if kind.startswith("theft") and "wild" not in kind)
verdict(missed, f"{missed} thefts without a wild fix are missed")
