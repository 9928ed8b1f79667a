#!/usr/bin/env python3
"""The feed's `guard.ended` has twice the priority that the webhook and the board give the same ended alert.

Promise: docs/triage.md, "An alert's priority is the sum of its reasons' points, and half that once it has ended."
Steps: a truck leaves its corridor and comes back. `--control` compares the start instead of the end.
Expected: 20 everywhere.
Got: 40 in the feed, and 20 at the webhook and on the incident's page.
"""

from guard_kit import *

c = Cluster(18850)
c.call("PUT", "/v1/plans/run", {"vehicles": ["truck"], "route": line((0, 0), (30_000, 0))})
pager = c.hook()
c.play([Tracker("truck", path((0, 0, 0), (30, 600, 0), (90, 600, 1200), (150, 600, 0), (450, 6600, 0)))])
c.at(230)
c.all_saved()
events, at = c.breaches(), 0 if CONTROL else 1
need(len(events) == 2 == len(pager), "the alert has not started and ended")
given = {"feed": events[at]["priority"], "webhook": pager[at]["assessment"]["priority"]}
if not CONTROL:
    given["board"] = c.call("GET", "/v1/incidents/" + events[at]["id"])["summary"]["priority"]
verdict(len(set(given.values())) > 1, f"the priority of {events[at]['type']}: {given}")
