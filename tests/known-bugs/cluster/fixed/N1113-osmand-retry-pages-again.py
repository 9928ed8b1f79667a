#!/usr/bin/env python3
"""A tracker without a GPS fix sends an SOS to /v1/osmand: no time, and no usable position. Its two retries have the same Idempotency-Key.
Each of them pages.

Promise: tries with the same Idempotency-Key and body page nobody twice (AL14; alarms.md, Repeats).
--control: the same presses have a good position.
"""

from guard_kit import *

c = Cluster(16_900, speed=1)
pages = c.hook()
PLACES = {"zeros": "&lat=0&lon=0", "absent": "", "flagged": "&lat=52&lon=9&valid=false", "coarse": "&lat=52&lon=9&accuracy=1500"}
for attempt in range(3):
    for name, place in PLACES.items():
        link = http.client.HTTPConnection("127.0.0.1", c.port + attempt)
        link.request(
            "GET",
            f"/v1/osmand?id={name}{'&lat=52&lon=9' if CONTROL else place}&alarm=sos",
            None,
            {"Idempotency-Key": "press-of-" + name},
        )
        answer = link.getresponse()
        need(answer.status == 200, answer.read())
    time.sleep(1.5)
time.sleep(2)
counts = collections.Counter(it.get("data", it)["vehicle"] for it in pages if it["type"] == "guard.started")
need(set(counts) == set(PLACES), f"not all paged: {counts}")
verdict(max(counts.values()) > 1, f"pages for one press each: {dict(counts)}")
