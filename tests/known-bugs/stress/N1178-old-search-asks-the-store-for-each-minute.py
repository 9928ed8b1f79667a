#!/usr/bin/env python3
"""A search of alerts that lie in the object store makes hundreds of requests for each hour, one after another.

Three nodes with a fast clock gather hours of a small fleet's alerts, which move to a store. That then takes 25 ms for each
request. One vehicle's alerts of two stored hours are looked up, by `/v1/search` and in the feed. It fails if a month would
take over ten minutes at the pace of either. With --control the history stays on the disks.
"""

from restore_kit import *

HOUR = 3_600_000
store, reads, delay_s = Store(int(os.environ.get("PORT", 28000)) + 61), [], 0
usual = store.answer


def slowly(method, target, *rest):
    if method == "GET" and "list-type" not in target:
        reads.append(target)
        time.sleep(delay_s)
    return usual(method, target, *rest)


store.answer = slowly
os.environ.update(store.env)
flags = ["--shards", "1", "--history-store", "s3://fleet/year", "--history-local", "forever" if CONTROL else "1h"]
cluster = Cluster(28000, 200, flags).boot(0, 1, 2)
get = lambda path: call(cluster, "GET", path)
get("/v1/incidents")
quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
traffic = subprocess.Popen([CONVOY, "sim", "--url", cluster.urls(), "--vehicles", "300"], **quiet)
atexit.register(traffic.kill)
first = (cluster.now() // HOUR + 1) * HOUR
until(200, lambda: cluster.now() > first + 2 * HOUR)
traffic.kill()
need(until(200, lambda: cluster.status()["published"] * 10_000 > first + 4.5 * HOUR), "the slices lag behind this clock")
need(CONTROL or cluster.status()["replicas"][0]["history"]["remote_bytes"], "no alerts have moved to the store")
get(f"/v1/search?member=nobody&from={cluster.now()}")
delay_s, seconds = 0.025, []


def search():
    path = f"/v1/search?member=nobody&from={first}&until={first + 2 * HOUR}"
    page = get(path)
    while page["next"]:
        page = get(path + "&after=" + urllib.parse.quote(page["next"]))


def alerts():
    cursor = first // 10_000
    while cursor < (first + 2 * HOUR) // 10_000:
        cursor = int(get(f"/v1/alerts?vehicle=nobody&after={cursor}")["next"].split(".")[0])


for look in (search, alerts):
    began, count = time.time(), len(reads)
    look()
    seconds.append(time.time() - began)
    log(look.__name__, f"of two hours: {seconds[-1]:.1f} s, {len(reads) - count} requests to the store")
minutes = max(seconds) * 360 / 60
verdict(minutes > 10, f"at that pace a month takes {minutes:.0f} minutes")
