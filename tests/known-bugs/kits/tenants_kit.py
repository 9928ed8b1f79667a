"""A tenant beside a theft of the service's own truck, on top of the access kit. The clock is real."""

import math

from access_kit import *


def lat_lon(x, y):
    """Metres east and north of 51 N, 9 E."""
    lat = 51 + y / 111_195
    return lat, 9 + x / (111_195 * math.cos(math.radians(lat)))


def lon_lats(*points):
    return [lat_lon(*it)[::-1] for it in points]


def steal_a_truck(cluster):
    """It leaves its yard after 12 s. Gives the start, and the time at which a webhook was told, once it is."""
    told = []

    def answer(message):
        if message["type"] == "guard.started" and message["data"]["vehicle"] == "ours":
            told.append(cluster.now())
        return 200

    outline = lon_lats((-100, 49_900), (100, 49_900), (100, 50_100), (-100, 50_100), (-100, 49_900))
    cluster.ok("PUT", "/v1/zones/yard", {"type": "Polygon", "coordinates": [outline]})
    cluster.ok("PUT", "/v1/plans/own", {"vehicles": ["ours"], "secure_zones": ["yard"]})
    cluster.ok("PUT", "/v1/webhooks/pager", {"url": Pager(cluster, answer).url})
    cluster.sleep_until(cluster.now() // 10_000 * 10_000 + 10_000)
    return cluster.drive(lambda s: [("ours", *lat_lon(20 * max(0, s - 12), 50_000))], 400, step=2), told


def judge_the_theft(cluster, start, told, patience_s=20):
    """Its slice closes after 35 s, with a lateness of 5 s."""
    close = start + 35_000
    until(120, lambda: told or cluster.now() > close + 1000 * patience_s)
    need(not cluster.unsaved, "a fix of the stolen truck was refused")
    waited_s = ((told[0] if told else cluster.now()) - close) / 1000
    verdict(waited_s > 10, f"the service's theft was {'sent' if told else 'still unsent'} {waited_s:.1f} s after its close")
