#!/usr/bin/env python3
"""Once shards have split, an `export --late` that lasts for a step of retention breaks off.

Promise H4 (history.md, Retention): "An export has the fixes that were retained when it began. They are kept until it ends".
Steps: three nodes, no fault. `retain 10min`, `admin shards 18`. Long after the split has ended, a client
  begins GET /v1/export?late=true, and takes 8 minutes of the cluster's clock (12 s) to read it.
  --control leaves out the split.
"""

from suspects_kit import *

c = Cluster(2100, speed=40).boot(0, 1, 2)
need(c.cli("admin", "retain", "10min")[0] == 0, "retain")
if not CONTROL:
    need(c.cli("admin", "shards", "18")[0] == 0, "shards")
# The rows are two minutes late. Long IDs make the export larger than the sockets' buffers.
load = Load(c, lambda at: ["%s%d,%d,%.2f,8" % ("v" * 100, n, at - 120_000, 30 + n / 100) for n in range(1000)])
need(until(90, lambda: c.status()["fixes_retained_from"] > c.charter["first_slice"] + 6), "retention does not begin")
step = c.status()["fixes_retained_from"]
need(until(30, lambda: c.status()["fixes_retained_from"] > step, 0.02), "retention takes no further step")
time.sleep(2.2)  # Every shard has deleted the files of that step.
link = http.client.HTTPConnection("127.0.0.1", c.port, timeout=70)
link.request("GET", "/v1/export?late=true")
answer = link.getresponse()
need(answer.status == 200, "the export is refused")
log("the export has begun")
time.sleep(12)
try:
    verdict(False, "the export is whole, with %d rows" % answer.read().count(b"\n"))
except (http.client.IncompleteRead, ConnectionError):
    why = [line.strip() for line in open(c.folder(0) + ".log") if "retention has deleted" in line]
    need(why, "it broke off for another reason: " + open(c.folder(0) + ".log").read()[-1200:])
    verdict(True, "the export broke off: " + why[-1])
