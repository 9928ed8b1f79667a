"""How well a dead stop tells stuck coordinates from pinned ones, on the Warsaw buses.

usage: dead-stop.py polls-1.csv.gz

A run of repeated coordinates was stuck if it ends in a leap, and else standing. Every fix at speed
also stands for a tracker that sticks just there.
"""
import collections, csv, datetime, gzip, math, sys

tracks = collections.defaultdict(dict)
for row in csv.DictReader(gzip.open(sys.argv[1], "rt")):
    try:
        time = datetime.datetime.fromisoformat(row["time_local"]).timestamp()
    except ValueError:
        continue
    tracks[row["vehicle"]][time] = (float(row["lon"]) * 68_100, float(row["lat"]) * 111_200)


def speed(a, b):
    return math.dist(a[1], b[1]) / (b[0] - a[0])


cases = collections.defaultdict(list)
for track in tracks.values():
    fixes, at = sorted(track.items()), 2
    while at < len(fixes) - 1:
        end = at
        while end + 2 < len(fixes) and fixes[end + 1][1] == fixes[at][1]:
            end += 1
        view = [fix for fix in fixes[: at + 1] if fix[0] >= fixes[at][0] - 55]
        if len(view) >= 3:
            approach = speed(view[0], view[-2]), speed(*view[-2:]), view[-1][0] - view[-2][0]
            last, after = fixes[end : end + 2]
            leapt = math.dist(last[1], after[1]) > 100 + 15 * (after[0] - last[0])
            for least_s in 30, 120:
                if last[0] - fixes[at][0] >= least_s:
                    cases[f"{'stuck' if leapt else 'stood'} {least_s} s"].append(approach)
            if end == at and approach[1] > 5:
                cases["at speed"].append(approach)
        at = end + 1

for before_mps, leg_s in (0, 65), (0, 20), (2, 65), (2, 20), (5, 20):
    def stops_dead(before, last, span_s):
        return before >= before_mps and last > max(5, 0.7 * before) and span_s <= leg_s

    counts = [f"{name}: {sum(stops_dead(*it) for it in of)}/{len(of)}" for name, of in sorted(cases.items())]
    print(f"over {before_mps} m/s before, last leg within {leg_s} s:", ", ".join(counts))
