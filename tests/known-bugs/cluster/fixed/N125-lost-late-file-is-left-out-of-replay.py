#!/usr/bin/env python3
"""An incident's replay leaves out the kept positions and the SOS of a lost file, and is answered as if whole.

Promise F16 (docs/runbook.md): a replay says that it may lack late positions. P3, P7.
Steps: a truck's late SOS is kept. Every copy loses that file. Its alert's replay is asked for.

--control loses no file.
"""

import glob

from restore_kit import *

cluster = Cluster(5300, 30, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
Load(cluster, lambda at: ["truck,%d,50,8" % at])
call(cluster, "POST", "/v1/tags", [{"vehicle": "truck", "watched": True}])
wait_s(cluster, 150)
at = cluster.now() // 5000 * 5000 - 71_000
answer = call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\ntruck,%d,50.00123,8,sos\n" % at, "text/csv")
need(answer["refused"][0].get("kept"), "it is not kept")
wait_s(cluster, 300)
alerts = [it["id"] for it in feed(cluster, "&triage=true") if it.get("reason") == "alarm"]
need(alerts, "the SOS raises nothing")
track = lambda: cluster.request(0, "GET", "/v1/incidents/%s/tracks" % alerts[0], timeout=60)
has_sos = lambda body: "50.00123" in json.dumps(json.loads(body)["features"][1:])
need(has_sos(track()[1]), "the track lacks the SOS at first: %s" % (track(),))
for path in [] if CONTROL else glob.glob(cluster.dir + "/node-*/data/**/late-*", recursive=True):
    os.remove(path)
need(CONTROL or until(60, lambda: cluster.cli("export", "--late")[0] and "LOST" in cluster.cli("status")[1]), "nothing is lost")
code, body = track()
csv = cluster.request(0, "GET", "/v1/incidents/%s/tracks?format=csv" % alerts[0], timeout=60)[1]
is_marked = b"late_file_lost" in body and b",warning," in csv and b"late_file_lost" in csv
is_silent = code == 200 and not has_sos(body) and not is_marked
verdict(is_silent, "the replay gets %d, and %s" % (code, "lacks the SOS without a word" if is_silent else "hides nothing"))
