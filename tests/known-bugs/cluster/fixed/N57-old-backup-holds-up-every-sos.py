#!/usr/bin/env python3
"""After the restore of an older backup, or a long stop, no webhook gets anything until triage has walked the whole gap.

Promises: docs/guard.md: an SOS "reaches the board and webhooks in about a second"; `AlertTime`.
Steps: 200 watched trucks are driving. The backup is restored 30 days later, and `trust-clock`
and `take-over` are given. Once `status --wait` says that the cluster is whole, a truck sends an SOS.
Expected: the webhook has it within 10 s. Got: it takes minutes.

--control restores it ten minutes later. --stop only stops the cluster for that long, and restores nothing.
"""

from restore_kit import *

TRUCKS, DAYS = int(os.environ.get("TRUCKS", 200)), int(os.environ.get("DAYS", 30))
cluster = Cluster(16400, int(os.environ.get("SPEED", 5)), ["--no-routes"])
receiver = Receiver(cluster.port + 40)
cluster.set_clocks(0)
cluster.boot(0, 1, 2)
trucks = ["truck-%d" % n for n in range(TRUCKS)]
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
call(cluster, "POST", "/v1/tags", [{"vehicle": it, "watched": True} for it in trucks])
began = cluster.now()
rows = lambda at: ["%s,%d,%.5f,%.6f" % (it, at, 30 + n * 0.002, 8 + (at - began) * 0.015 / 96_000) for n, it in enumerate(trucks)]
load = Load(cluster, rows)
wait_s(cluster, 90)
back_up(cluster, "monthly")
load.finish()
let_pass(cluster, 600 if CONTROL else DAYS * 86_400, lambda: "--stop" in sys.argv or cluster.restore("monthly", [0, 1, 2]))
if "--stop" not in sys.argv:
    code, said = cluster.cli("admin", "take-over", "--accept-loss", timeout=90)
    need(code == 0, "the takeover is refused: " + said)
log("the cluster is whole")
began = cluster.now()
Load(cluster, rows)
sent = time.time()
answer = call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\ntruck-0,%d,30,8,sos\n" % (began | 1), "text/csv")
need(answer["saved"] == 1, answer)
for _ in range(9):
    if has_come := until(10, lambda: any(it["data"]["id"].startswith("alarm") for it in receiver.messages("pager"))):
        break
    log("triage is", cluster.status()["published"] - cluster.get("/v1/triage")["last_slice"], "slices behind")
verdict(time.time() - sent > 10, "after %.1f s the SOS has %s" % (time.time() - sent, "come" if has_come else "not come"))
