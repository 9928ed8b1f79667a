#!/usr/bin/env python3
"""A lost file that a webhook has long passed stops it for good, when a mute ends that held a start in that file.

Promises: with a lost file "everything else goes on" (docs/runbook.md), and a stopped endpoint's `problem` names a cursor.
Steps: a convoy starts under a mute, and drives on. The file with its start is lost on every copy. The mute is ended.
A watched truck then sends an SOS. With --control the file is lost too, but the mute stays.
"""

import glob
from restore_kit import *

cluster = Cluster(3800, 20, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
receiver = Receiver(cluster.port + 60)
began, members = cluster.now(), ["m%d" % k for k in range(6)]
east = lambda at, m=0: 8 + ((at - began) * 0.015 + m) / 78_000
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
call(cluster, "POST", "/v1/tags", [{"vehicle": "gold", "watched": True}])
mute = call(cluster, "POST", "/v1/mutes", {"vehicles": members, "duration_s": 86400, "note": "an escort"})
muted = lambda at: ["%s,%d,44,%.7f" % (name, at, east(at, 20 * k)) for k, name in enumerate(members)]
Load(cluster, lambda at: convoy_rows(at, 3) + muted(at) + ["gold,%d,45,%.7f" % (at, east(at))])
starts = until(60, lambda: feed(cluster, "&vehicle=m0"), 1)
need(starts, "no convoy")
wait_s(cluster, 500)

# History takes the log's files over at about this time, and gives each a second name in its own folder.
files = lambda: [it for at in ("group-0-*", "history/0") for it in glob.glob(f"{cluster.dir}/node-*/data/{at}/alerts-*")]
first = lambda path: int(os.path.basename(path).split("-")[1].split(".")[0])
need(files(), "no files of alerts")
wanted = max(first(it) for it in files() if first(it) <= starts[0]["slice"])
read = lambda node: cluster.request(node, "GET", "/v1/alerts?limit=1&after=%d" % (starts[0]["slice"] - 1))
is_lost = lambda: all(read(node)[0] == 409 for node in (0, 1, 2))


def lose():
    """A node may be copying the file just then, so this goes on until all miss it."""
    for path in files():
        if first(path) == wanted:
            with contextlib.suppress(FileNotFoundError):
                os.remove(path)
    return is_lost()


need(until(30, lose), "the file cannot be lost: %d %.300s" % read(0))
for node in (0, 1, 2):
    cluster.stop(node)
    cluster.start(node)
    need(*cluster.whole(60))
need(until(10, lambda: read(0)[0] == 409), "the file does not count as lost: %d %.300s" % read(0))

if not CONTROL:
    call(cluster, "DELETE", "/v1/mutes/" + mute["id"])
time.sleep(3)
now = cluster.now()
call(cluster, "POST", "/v1/positions", "vehicle,time,lat,lon,alarm\ngold,%d,45,%.7f,sos\n" % (now, east(now)), "text/csv")
is_told = until(30, lambda: any(it["data"].get("reason") == "alarm" for it in receiver.messages("pager")))
(hook,) = cluster.get("/v1/webhooks")["webhooks"]
verdict(not is_told, f"the SOS came: {is_told}; {hook['lag_slices']} slices behind, with the problem: {hook['problem']}")
