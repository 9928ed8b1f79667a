#!/usr/bin/env python3
"""Triage reads a lost file as silence, so a truck that is dark when it is guarded raises nothing.

Promise (docs/guard.md): a vehicle that is dark before it is guarded is "raised if heard in the last hour".
F16 (docs/runbook.md): what needs a lost file is refused, and "everything else goes on".
Steps: a parked truck reports, and goes dark. Every copy loses the files with its fixes. It then gets a plan.

--control loses no file. With --stale only its last files are lost, from when it had driven up and parked.
"""

import glob

from restore_kit import *

cluster = Cluster(5200, 30, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
began = cluster.now()
truck = lambda at: ["truck,%d,50,%.7f" % (at, 8 + min(at - began, 200_000) * 2e-7)] * (at < began + 400_000)
Load(cluster, lambda at: truck(at) + ["other,%d,40,%.7f" % (at, 8 + (at - began) * 1e-7)])
files = lambda: glob.glob(cluster.dir + "/node-*/data/**/fixes-*", recursive=True)
wait_s(cluster, 150)
spared = {os.path.basename(it) for it in files() if "--stale" in sys.argv}
wait_s(cluster, 350)
doomed = {os.path.basename(it) for it in files()} - spared
wait_s(cluster, 400)
for path in [] if CONTROL else files():
    if os.path.basename(path) in doomed:
        os.remove(path)
need(CONTROL or until(60, lambda: cluster.cli("export")[0] and "LOST" in cluster.cli("status")[1]), "nothing is lost")
call(cluster, "PUT", "/v1/plans/night", {"vehicles": ["truck"], "dark_s_max": 120})
wait_s(cluster, 400)
alerts = [it for it in feed(cluster, "&triage=true") if it.get("vehicle") == "truck"]
verdict(
    not any("dark" in json.dumps(it) and "8.04" in json.dumps(it) for it in alerts),
    "parked at 8.04 east, it has raised %s" % alerts,
)
