#!/usr/bin/env python3
"""A full shard refuses an SOS with a late position for most of each minute.

Promise (alarms.md): an alarm reaches the console within 2 s, "even with a late position".
Steps: offer more vehicles than three small nodes hold, and 10,000 late rows a second of refused ones.
Every 2 s a held vehicle and a stranger press, with a position that is 90 s old.

--control: no late rows.
"""

from cluster_kit import *

FLEET, BATCH = 480_000, 5_000
cluster = Cluster(28000, 1, ["--no-routes", "--shards", "1", "--memory", "384MiB"]).boot(0, 1, 2)
late_answers = collections.Counter()


def every(seconds, work):
    for number in range(10**9):
        began = time.time()
        work(number)
        time.sleep(max(0, began + seconds - time.time()))


def report(number):
    first, at = number * BATCH % FLEET, cluster.now()
    rows = ["v%d,%d,%.2f,%.2f" % (n, at, 30 + n // 1000 * 0.02, n % 1000 * 0.02) for n in range(first, first + BATCH)]
    cluster.post(number % 3, rows)


def flood(number):
    at = cluster.now() - 60_000
    late_answers[cluster.post(number % 3, [f"refused{number % 500}-{n},{at},10,10" for n in range(1000)])[0]] += 1


def is_kept(vehicle):
    body = f"vehicle,time,lat,lon,alarm\n{vehicle},{cluster.now() - 90_000},30,0,sos\n"
    return b'"kept":true' in cluster.request(0, "POST", "/v1/positions", body, "text/csv")[1]


background(every, 0.4, report)
need(until(90, lambda: "as many vehicles" in json.dumps(cluster.status()), 1), "the shard is not full")
if not CONTROL:
    background(every, 0.1, flood)
refused = 0
for number in range(45):
    refused += [is_kept(f"v{number}"), is_kept(f"stranger{number}")].count(False)
    time.sleep(2)
verdict(refused > 0, f"{refused} of 90 presses were refused; the late rows' requests got {dict(late_answers)}")
