#!/usr/bin/env python3
"""After `trust-disk` with a dead store, an SOS from the outage is not raised, and a tracker that sends in order is cut off.

Promise (runbook.md): "While the store does not answer, alerts and new positions go on"; U8.
Steps: two of three disks are lost, and the store is down. In that outage, one truck presses SOS, and another one's tracker
queues a plain point. Both repeat until they are answered, as feeds.md expects. After `trust-disk`, the second presses SOS.

--control: the store stays up.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
cluster = Cluster(28000, 10, ["--no-routes", "--shards", "1", "--history-store", "s3://fleet/h"]).boot(0, 1, 2)
receiver, queues, answers = Receiver(cluster.port + 60), {"during": [], "after": []}, {}
call(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url("pager")})
call(cluster, "POST", "/v1/tags", [{"vehicle": it, "watched": True} for it in queues])


def note(truck, more=""):
    queues[truck].append("/v1/osmand?id=%s&lat=50&lon=8&timestamp=%d%s" % (truck, cluster.now(), more))


def track(truck):
    while True:
        if queues[truck]:
            answers[truck] = cluster.request(0, "GET", queues[truck][0], timeout=3)
            if answers[truck][0] == 200:
                queues[truck].pop(0)
        time.sleep(0.3)


for truck in queues:
    note(truck)
    background(track, truck)
need(until(20, lambda: not any(queues.values())), "the trackers are not answered")
time.sleep(3)
cluster.kill(1, 2)
for i in (1, 2):
    shutil.rmtree(cluster.folder(i))
store.mode = "up" if CONTROL else "down"
cluster.start(1, 2)
time.sleep(2)
note("during", "&alarm=sos")
note("after")
time.sleep(12)
admin(cluster, "trust-disk", "--all", "--accept-loss")
time.sleep(10)
save_one(cluster, "other")
note("after", "&alarm=sos")
told = lambda: {it["data"]["vehicles"][0] for it in receiver.messages("pager") if it["data"].get("reason") == "alarm"}
until(40, lambda: len(told()) == 2)
verdict(len(told()) < 2, "of two SOS, the webhook has %s; the trackers' last answers: %s" % (sorted(told()), answers))
