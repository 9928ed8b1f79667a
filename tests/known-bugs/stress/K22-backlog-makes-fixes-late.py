#!/usr/bin/env python3
"""A carrier's backlog makes fixes `late` that were sent before their slice's close.

Three nodes share one core, and carry 800,000 vehicles.
91% of the fleet is silent for 35 s, and then sends its backlog in 4 s. With --control there is no outage.
Up to 1,000 late fixes pass, since some are sent just before a close.
"""

import json, os, sys
from stress_kit import CONTROL, Cluster, give_up, log

os.environ["CPUS"] = str(max(os.sched_getaffinity(0)))
cluster = Cluster(30900, cores=1)
report = cluster.dir + "/report.json"
outage = [] if CONTROL else ["--outage-s", "35"]
text = cluster.cli("bench", "--vehicles", "800000", "--warm-up-s", "15", "--duration-s", "70", "--report", report, *outage)[1]
if not os.path.exists(report):
    give_up("bench gave no report: " + text[-300:])
late = json.load(open(report))["ingest"]["late_though_in_time"]
log("%s: %d fixes that were sent in time ended as late" % ("BUG" if late > 1000 else "fine", late))
sys.exit(late > 1000)
