#!/usr/bin/env python3
"""An `export --late` that begins just after a step of retention hangs for 60 s, and fails with "no leader".

Promise H4 (history.md, Retention): "An export has the fixes that were retained when it began. They are kept until it ends".
Steps: three nodes, no fault, no split, `retain 10min`. Just after `fixes_retained_from` has first moved, a client of each
  node begins GET /v1/export?late=true, and takes 12 s to read it. --control begins 90 s of the cluster's clock later.
"""

from suspects_kit import *

c = Cluster(2300, speed=30).boot(0, 1, 2)
need(c.cli("admin", "retain", "10min")[0] == 0, "retain")
# The rows are two minutes late. Long IDs make the export larger than the sockets' buffers.
Load(c, lambda at: ["%s%d,%d,%.2f,8" % ("v" * 100, n, at - 120_000, 30 + n / 100) for n in range(1000)])
need(until(90, lambda: c.status()["fixes_retained_from"] > c.charter["first_slice"] + 6, 0.05), "retention does not begin")
time.sleep(3 * CONTROL)
whole, cut = [], []


def read(node, shards):
    link = http.client.HTTPConnection("127.0.0.1", c.port + node, timeout=100)
    link.request("GET", "/v1/export?late=true")
    answer, began = link.getresponse(), time.time()
    try:
        answer.read(shards * 2_100_000)  # Each reader stalls at another shard.
        time.sleep(12)
        answer.status == 200 and whole.append(answer.read().count(b"\n"))
    except http.client.IncompleteRead:
        cut.append(round(time.time() - began))


[it.join() for it in [background(read, n % 3, n) for n in range(6)]]
need(len(whole + cut) == 6, "an export was refused")
why = {line.split("error=")[1].strip() for n in range(3) for line in open(c.folder(n) + ".log") if "an export broke off" in line}
verdict(cut, f"{len(whole)} exports were whole; others broke off after {cut} s: {why}")
