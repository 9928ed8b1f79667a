#!/usr/bin/env python3
"""The slice in which 2 million parked vehicles with IDs of 128 bytes form one group reaches a reader after over 10 s.

The duration is 30 s, to save time. With --control they stand too far apart for a group.
It takes two minutes and about 10 GB.
"""

import json, sys, time
from stress_kit import CONTROL, Cluster, background, give_up, log

FLEET, BODY, GAP_DEGREES = 2_000_000, 20_000, 0.002 if CONTROL else 0.0004
cluster = Cluster(30900, flags=["--memory", "6GiB", "--duration-ms", "30000", "--linger-slices", "0", "--no-routes"])
row = lambda k: b"%0128d,TIME,%.4f,%.4f\n" % (k, 40 + k // 1000 * GAP_DEGREES, 5 + k % 1000 * GAP_DEGREES)
bodies = [b"vehicle,time,lat,lon\n" + b"".join(map(row, range(first, first + BODY))) for first in range(0, FLEET, BODY)]
first, saved = cluster.now_ms() // 10_000, []


def send(node):
    for time_ms in first * 10_000, first * 10_000 + 30_000:
        time.sleep(max(0, time_ms - 20_000 - cluster.now_ms()) / 1000)
        for body in bodies[node::3]:
            for _ in range(20):
                code, answer = cluster.request(node, "POST", "/v1/positions", body.replace(b"TIME", b"%d" % time_ms), timeout=20)
                if code == 200 and json.loads(answer)["saved"] == BODY:
                    saved.append(BODY)
                    break
                time.sleep(0.2)


for thread in [background(send, node) for node in range(3)]:
    thread.join()
if sum(saved) < 2 * FLEET:
    give_up("only %d fixes were saved" % sum(saved))
cursor, worst, groups = str(first - 1), 0, 0
while "." in cursor or int(cursor) < first + 3 and not groups:
    awaited = int(cursor.split(".")[0]) + ("." not in cursor)
    if time.time() > cluster.close_of(awaited) + 40:
        worst = 40
        break
    code, page = cluster.request(0, "GET", "/v1/alerts?wait=5&limit=100000&after=" + cursor, timeout=30)
    if code == 200:
        groups += page.count(b'"group.started"')
        cursor = page[page.rindex(b'"next":') :].split(b'"')[3].decode()
        worst = max(worst, time.time() - cluster.close_of(awaited))
if worst <= 10 and not groups and not CONTROL:
    give_up("no group formed")
log("%s: a reader had %d groups %.1f s after the close" % ("BUG" if worst > 10 else "fine", groups, worst))
sys.exit(worst > 10)
