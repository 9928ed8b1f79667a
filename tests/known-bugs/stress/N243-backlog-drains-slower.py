#!/usr/bin/env python3
"""A carrier's backlog makes more timely fixes late than before 260ebc48.

Three nodes and the sender share one core, with 1.1M vehicles. The outage ends 2 s before a close. --control has no outage.
"""

import json, os, subprocess, sys, tempfile, time

os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
start = time.strftime("%FT%TZ", time.gmtime(time.time() // 10 * 10 + 16))
with tempfile.TemporaryDirectory() as folder:
    flags = "--cores 1 --memory 2GiB --warm-up-s 15 --duration-s 68 --vehicles 1100000".split()
    flags += ["--port", os.environ.get("PORT", "27000"), "--start", start, "--report", folder + "/report"]
    flags += [] if "--control" in sys.argv else ["--outage-s", "37"]
    subprocess.run(["timeout", "200", os.environ["CONVOY"], "bench", *flags], capture_output=True)
    if not os.path.exists(folder + "/report"):
        sys.exit(2)
    ingest = json.load(open(folder + "/report"))["ingest"]
print(ingest)
print(ingest["late_though_in_time"], "fixes that were sent in time ended as late")
sys.exit(ingest["late_though_in_time"] > 20)
