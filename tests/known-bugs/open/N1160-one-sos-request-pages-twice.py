#!/usr/bin/env python3
"""One OsmAnd request with an SOS and no time, sent once and answered 200, pages twice if its shard's leader fails meanwhile.

Each vehicle presses once, through node 0, and no request is repeated. For one second, node 0 hears nothing from
node 1 or 2. With --control no link is cut.
"""

import itertools

from suspects_kit import *

cluster = RelayedCluster(3800).boot(0, 1, 2)
receiver, answers, numbers = Receiver(cluster), {}, itertools.count()


def press(number):
    place = "&lat=51.4&lon=9.7" * (number % 2)
    answers[f"truck-{number}"] = cluster.request(0, "GET", f"/v1/osmand?id=truck-{number}&alarm=sos{place}")[0]


def burst():
    threads = []
    for _ in range(100):
        threads.append(background(press, next(numbers)))
        time.sleep(0.005)
    for thread in threads:
        thread.join()


def pages():
    vehicles = {it["webhook_id"]: it["vehicle"] for it in list(receiver.taken)}
    return collections.Counter(vehicles.values())


paged_twice = lambda: [it for it, count in pages().items() if count > 1 and answers[it] == 200]
for victim in (1, 2) * 4:
    sending = background(burst)
    time.sleep(0.3)
    cluster.cut = set() if CONTROL else {(victim, 0)}
    time.sleep(1)
    cluster.cut = set()
    sending.join()
    cluster.whole(30)
    if until(3, paged_twice):
        break
saved = {it for it, status in answers.items() if status == 200}
need(saved and until(20, lambda: saved <= set(pages())), "not every press was told")
verdict(paged_twice(), f"{len(paged_twice())} of {len(saved)} presses, each sent once, paged twice")
