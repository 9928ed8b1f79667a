#!/usr/bin/env python3
"""Three ordinary inputs are misread with no word: a date as `20270111`, an alarm column's `No alarm`, and an ID's trailing space.

With --control they are spelt as the manual has them.
"""

from clients_kit import *

cluster, faults, now = Cluster(1), [], int(time.time() * 1000)
api(cluster, "POST", "/v1/tags", [{"vehicle": "t8" if CONTROL else "t8 ", "watched": True}])
body = f"vehicle,time,lat,lon,alarm\nt8 ,{now},50,8,\nt9,{now},51,8,{'' if CONTROL else 'No alarm'}\n"
need('"saved":2' in cluster.request("POST", "/v1/positions", body, {"Content-Type": "text/csv"})[1], "the rows are not saved")

if not api(cluster, "GET", "/v1/vehicles/t8").get("tags", {}).get("watched"):
    faults.append("the watch of `t8 ` does not cover the positions of `t8 `")
if any(it.get("alarm") for it in cluster.rows("--late")):
    faults.append("`No alarm` is stored as an alarm")
in_two_days = time.strftime("%Y-%m-%dT00:00:00Z" if CONTROL else "%Y%m%d", time.gmtime(time.time() + 2 * 86400))
done = cluster.cli("export", "--from", "2020-01-01T00:00:00Z" if CONTROL else "0", "--until", in_two_days)
if done.returncode == 0 and "t9" not in done.stdout:
    faults.append(f"`export --until {in_two_days}` succeeds with nothing")
verdict(faults, str(faults))
