#!/usr/bin/env python3
"""A carrier's outage ends: its backlog comes, and so do its vehicles' live fixes. An SOS with a late position is then
refused as `deferred`, for up to a minute, although "alarms have room of their own".

With --control no backlog comes.
"""

from cluster_kit import *

cluster = Cluster(10600, flags=["--no-routes", "--memory", "512MiB", "--shards", "3"]).boot(0, 1, 2)


def report(first, last):
    saved = 0
    for k in range(first, last, 10_000):
        for _ in range(5):
            now = cluster.now()
            rows = ["t%d,%d,%.3f,%.3f" % (v, now, 40 + v // 1000 * 0.005, 8 + v % 1000 * 0.005) for v in range(k, k + 10_000)]
            code, body = cluster.post(k % 3, rows)
            if code == 200:
                saved += json.loads(body)["saved"]
                break
            time.sleep(0.2)
    return saved


def press(n):
    row = "vehicle,time,lat,lon,alarm\nsos-%d,%d,41,8,sos\n" % (n, cluster.now() - 120_000)
    return cluster.request(0, "POST", "/v1/positions", row, "text/csv")


need(report(0, 400_000) == 400_000, "the fleet is not taken")
need(all(b'"kept":true' in press(n)[1] for n in range(100, 106)), "a late SOS is not kept")
kept, misses, began = 0, 0, cluster.now()
for n in range(0 if CONTROL else 200):
    body = cluster.post(n % 3, ["t%d,%d,41.5,8.5" % (v, began - 600_000 + n * 1000) for v in range(400_000, 420_000)])[1]
    kept += (count := body.count(b'"kept":true'))
    misses = 0 if count else misses + 1
    if misses == 3:
        break
log("late rows kept:", kept)
log("vehicles that came back:", report(400_000, 640_000))
waits, answers = {}, collections.Counter()


def insist(n):
    began = time.time()
    while b'"kept":true' not in (answer := press(n))[1] and time.time() < began + 30:
        answers[answer[0], answer[1][:150]] += 1
        time.sleep(0.5)
    waits[n] = round(time.time() - began, 1)


for thread in [background(insist, n) for n in range(9)]:
    thread.join()
log(answers, "\n", cluster.cli("status")[1][-700:])
verdict(max(waits.values()) > 5, "seconds until each SOS was kept (given up at 30): %s" % sorted(waits.values()))
