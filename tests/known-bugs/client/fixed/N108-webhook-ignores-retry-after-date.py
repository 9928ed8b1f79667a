#!/usr/bin/env python3
"""A webhook's `Retry-After` is ignored if it is an HTTP date, one of its two standard forms.

Promise: webhooks.md: the gap "follows `Retry-After` up to 5 minutes" (W3). With --control it is in seconds.
"""

from clients_kit import *

import email.utils

cluster, receiver = Cluster(flags=Cluster.QUICK), Receiver()
receiver.answer = lambda *_: (429, {"Retry-After": "60" if CONTROL else email.utils.formatdate(time.time() + 60, usegmt=True)})
receiver.hook(cluster, "pager")
api(cluster, "POST", "/v1/tags", [{"vehicle": "t1", "watched": True}])
time.sleep(4)
api(cluster, "POST", "/v1/positions", {"vehicle": "t1", "time": time.time(), "lat": 50, "lon": 8, "alarm": "sos"})
need(until(30, lambda: receiver.data("pager")), "no SOS")
time.sleep(5)
verdict(len(receiver.data("pager")) > 1, f"{len(receiver.data('pager'))} tries within 5 s, after being asked to wait for 60 s")
