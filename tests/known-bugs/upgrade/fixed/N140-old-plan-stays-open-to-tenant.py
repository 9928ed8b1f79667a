#!/usr/bin/env python3
"""N81 outlasts the upgrade: a tenant still reads the note of, and deletes, a plan that a dispatcher saved on 0.6.0.

Promise (security.md, Tenants): "A plan that they saved last is hidden from it, whatever its name."
Steps: on 0.6.0 ($CONVOY_060) a dispatcher saves `acme::truck-9` with a note. Upgrade. With --control it is saved after the upgrade.
Expected: Acme sees no note, and cannot delete the plan. Got: it does both.
"""

import access_kit
from access_kit import *

access_kit.CONVOY = need(os.environ.get("CONVOY_060"), "set $CONVOY_060")
cluster = Cluster(26000, nodes=1).boot()
acme, NOTE = cluster.tenant("acme"), "police suspect the haulier's own office"
plan = {"vehicles": ["acme::truck-9"], "stop_s_max": 300, "note": NOTE}
save = lambda: cluster.ok("PUT", "/v1/plans/" + q("acme::truck-9"), plan)
if not CONTROL:
    save()
cluster.stop(0)
access_kit.CONVOY = CONVOY
cluster.boot()
if CONTROL:
    save()
has_read = NOTE in json.dumps(cluster.ok("GET", "/v1/plans", token=acme))
cluster.ask("DELETE", "/v1/plans/truck-9", token=acme)
is_gone = not cluster.ok("GET", "/v1/plans")["plans"]
verdict(has_read or is_gone, "acme has read the note: %s; the plan is gone: %s" % (has_read, is_gone))
