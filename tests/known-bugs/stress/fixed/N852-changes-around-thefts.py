#!/usr/bin/env python3
"""A breach is missed or invented while plans, tags and zones change at random around it, and the coordinator is killed.

Each truck has a yard, a road, a forbidden zone and fifteen changes of its own. A plain model that keeps every version
says where an `exit`, `entry` or `corridor` must be raised, and where one may be. $SEED and $TRUCKS change the story.
"""

import copy

from guard_kit import *

SEED, TRUCKS, END_S = int(os.environ.get("SEED", 1)), int(os.environ.get("TRUCKS", 200)), 900
# Each zone's outlines, as [west, south, east, north]. It begins with the first.
OUTLINES = {
    "yard": [(-300, -200, 300, 200), (-400, -300, 400, 300)],
    "west": [(-300, -200, 0, 200)],
    "east": [(0, -200, 300, 200)],
    "bad": [(2000, -300, 3500, 300), (2000, 3000, 3500, 3600), (2400, -300, 4000, 300)],
}


def depth(outline, place):
    (west, south, east, north), (x, y) = outline, place
    return min(x - west, east - x, y - south, north - y)


class Truck:
    def __init__(self, number):
        self.name, self.dice = f"t{number}", random.Random(f"{SEED} {number}")
        dice, self.origin = self.dice, (number % 12 * 30_000, number // 12 * 30_000)
        self.every = dice.choice([1, 2, 5, 10, 15, 30])
        start_x, parked_x = dice.choice([-200, -120, 150]), dice.choice([-200, 120, 200])
        moves_s, leaves_s = dice.uniform(60, 200), dice.choice([dice.uniform(300, 500)] * 3 + [1e6])
        self.parked_s = (moves_s + 60, leaves_s)
        turn_y = dice.choice([0, 4_000])
        marks = [(moves_s, start_x, 0), (moves_s + 60, parked_x, 0), (leaves_s, parked_x, 0), (leaves_s + 300, 4_500, 0)]
        self.place = path(*marks, (leaves_s + 600, 4_500 + 4_000 - turn_y, turn_y))
        off = [(dice.uniform(30, 280), min(leaves_s, 600) + dice.uniform(-30, 100))] if dice.random() < 0.4 else []
        off = [it for it in off if not moves_s - 40 < it[0] < moves_s + 100]
        first = dice.uniform(0, self.every)
        self.tracker = Tracker(self.name, self.on_earth, self.every, dice.choice([1, 1, 15]), first, off)
        self.times = [first + k * self.every for k in range(int(END_S / self.every))]
        self.times = [t for t in self.times if not any(a <= t < b for a, b in off)]
        self.names = {it: f"{it}-{number}" for it in OUTLINES}
        self.rules = {"plans": {}, "tagged": False, "outlines": {it: all[0] for it, all in OUTLINES.items()}}
        # Each with the seconds between which it began to hold.
        self.versions = [(-1e9, -1e9, copy.deepcopy(self.rules), "at first")]

    def on_earth(self, t):
        return self.shift(*self.place(t))

    def shift(self, x, y):
        return self.origin[0] + x, self.origin[1] + y

    def draw(self, zone, outline):
        cluster.call("PUT", "/v1/zones/" + self.names[zone], box(*self.shift(*outline[:2]), *self.shift(*outline[2:])))
        self.rules["outlines"][zone] = outline

    def insist(self, method, target, body=None):
        """A try whose answer was lost may have been made, so 404 will do."""
        while cluster.request(random.choice(list(cluster.procs)), method, target, body, 3)[0] not in (200, 201, 204, 404):
            time.sleep(0.1)

    def change(self, kind=None):
        dice, rules = self.dice, self.rules
        kind = kind or dice.choice(["plan"] * 8 + ["delete", "tag", "tag", "watch", "rename", "rename", "redraw", "redraw"])
        name = dice.choice(["a", "a", "a", "b"]) + self.name
        if kind == "plan":
            plan = {"by_tag": dice.random() < 0.3, "secure": dice.choice(["yard"] * 4 + ["west", "east", "east", None])}
            plan |= {"forbids": dice.random() < 0.7, "corridor": dice.random() < 0.7}
            body = {"tag": "cargo:" + self.name} if plan["by_tag"] else {"vehicles": [self.name]}
            body["secure_zones"] = [self.names[plan["secure"]]] if plan["secure"] else []
            body["forbidden_zones"] = [self.names["bad"]] * plan["forbids"]
            if plan["corridor"]:
                body |= {"route": line(self.shift(-300, 0), self.shift(9_000, 0)), "width_m": 800}
            cluster.call("PUT", "/v1/plans/" + name, body | {"stop_s_max": dice.randrange(3_000, 4_000)})
            rules["plans"][name] = plan
            return f"plan {name} {plan}"
        if kind == "delete" and rules["plans"].pop(name, None):
            self.insist("DELETE", "/v1/plans/" + name)
        elif kind == "tag":
            rules["tagged"] = not rules["tagged"]
            cluster.call("POST", "/v1/tags", f"vehicle,cargo\n{self.name},{self.name * rules['tagged']}\n")
        elif kind == "watch":
            cluster.call("POST", "/v1/tags", [{"vehicle": self.name, "watched": dice.random() < 0.5}])
        elif kind == "rename":
            zone, new = dice.choice(list(OUTLINES)), f"z{dice.getrandbits(40)}"
            self.insist("PATCH", "/v1/zones/" + self.names[zone], {"name": new})
            self.names[zone] = new
        elif kind == "redraw":
            zone = dice.choice(["yard", "bad"])
            self.draw(zone, dice.choice(OUTLINES[zone]))
        return f"{kind} {name} {rules['tagged']} {rules['outlines']['yard'][0]} {rules['outlines']['bad'][:2]}"

    def keep_changing(self):
        around_leaving = [min(self.parked_s[1], 500) + self.dice.uniform(-20, 50) for _ in range(3)]
        later = [self.dice.uniform(150, END_S - 200) for _ in range(11)] + around_leaving
        for at_s in [self.dice.uniform(0, 50), *sorted(later)]:
            cluster.at(at_s)
            began, words = cluster.now(), self.change("plan" if at_s <= 50 else None)
            self.versions.append((began - 1, cluster.now() + 1, copy.deepcopy(self.rules), words))

    def possible(self, first_s, last_s):
        """The plans in force and the outlines, in each version that may have held at some time in a span."""
        ends = [it[1] for it in self.versions[1:]] + [1e9]
        held = [it[2] for it, end in zip(self.versions, ends) if it[0] <= last_s and first_s <= end]
        return [([p for p in it["plans"].values() if it["tagged"] or not p["by_tag"]], it["outlines"]) for it in held]

    def is_broken(self, reason, rules, place, margin_m):
        plans, outlines = rules
        if reason == "entry":
            return any(it["forbids"] for it in plans) and depth(outlines["bad"], place) > margin_m
        return any(it["corridor"] for it in plans) and place[1] > 400 + margin_m

    def secured(self, rules, place, margin_m):
        return {it["secure"] for it in rules[0] if it["secure"] and depth(rules[1][it["secure"]], place) > margin_m}

    def must_raise(self, reason):
        """Whether some fixes in a row, enough to show a place, break the rule in every version that may have held."""
        count = max(3, 12 // self.every + 2)
        runs = [self.times[at : at + count] for at in range(len(self.times) - count) if self.times[at + count] < END_S - 90]
        if reason != "exit":
            is_broken = lambda run: all(
                self.is_broken(reason, rules, self.place(t), 40) for rules in self.possible(run[0], run[-1]) for t in run
            )
            return any(map(is_broken, runs))
        # It was heard where it parked, and some secure zone has held that place until it is heard far away.
        parked = [t for t in self.times if self.parked_s[0] <= t <= self.parked_s[1]]
        away = next((run for run in runs if self.place(run[0])[0] > 450), None)
        if len(parked) < count or not away:
            return False
        following_s = next(t for t in self.times if t > parked[-1])
        since_s = following_s - 15 if following_s - parked[-1] > 60 else parked[-1] - 12
        return all(self.secured(rules, self.place(parked[-1]), 40) for rules in self.possible(since_s, away[-1]))

    def may_raise(self, reason, at_s):
        """Whether a breach may begin with the fix of this second."""
        before = [t for t in self.times if t < at_s - 0.5]
        last_s = at_s + self.every + 12
        if reason != "exit":
            instants = range(int(max(before, default=0)), int(last_s))
            return any(self.is_broken(reason, rules, self.place(t), -20) for t in instants for rules in self.possible(t, t + 1))
        # One of its last fixes was in a zone that has been secure since, or within the fence's margin of it.
        last = [t for t in before if t >= before[-1] - 12 - self.every]
        return any(self.secured(rules, self.place(t), -45) for t in last for rules in self.possible(t, last_s))


cluster = Cluster(3500, speed=8)
trucks = [Truck(it) for it in range(TRUCKS)]
for truck in trucks:
    for zone, outline in truck.rules["outlines"].items():
        truck.draw(zone, outline)
cluster.play([it.tracker for it in trucks])
threads = [threading.Thread(target=it.keep_changing, daemon=True) for it in trucks]
for it in threads:
    it.start()
for at_s in [330, 560]:
    cluster.at(at_s)
    node = int(cluster.call("GET", "/v1/status")["coordinator"].split(":")[1]) - cluster.port - 20
    cluster.kill(node)
    cluster.at(at_s + 60)
    cluster.start(node)
for it in threads:
    it.join()
cluster.at(END_S + 70)
cluster.all_saved()
raised, wrong, counts = starts(cluster.breaches()), [], collections.Counter()
for truck in trucks:
    for reason in ["exit", "entry", "corridor"]:
        alerts = [cluster.second(it["since"]) for it in raised if (it["vehicle"], it["reason"]) == (truck.name, reason)]
        faults = [f"invented at {it:.0f} s" for it in alerts if it < END_S - 60 and not truck.may_raise(reason, it)]
        is_due = truck.must_raise(reason)
        faults += ["missed"] * (is_due and not alerts)
        counts.update({reason + " due": is_due, reason + " raised": len(alerts)})
        if faults:
            wrong += faults
            print(truck.name, reason, faults, alerts, f"every {truck.every} s, off {truck.tracker.off}")
            print("   ", [(t, *map(round, truck.place(t))) for t in range(0, END_S, 50)])
            for began, ended, _, words in truck.versions[1:]:
                print(f"    {began:.0f} to {ended:.0f} s: {words}")
code, text = cluster.cli("verify", "--triage")
verdict(wrong or code, f"{len(wrong)} wrong of {dict(counts)}; verify: {text[-120:]!r}")
