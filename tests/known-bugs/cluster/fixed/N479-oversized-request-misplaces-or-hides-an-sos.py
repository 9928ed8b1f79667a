#!/usr/bin/env python3
"""An oversized tracker's request has its SOS stored at a wrong time or for a wrong vehicle, or lost unsaid.

Promise (docs/api.md, Limits): "An alarm is stored if its part can be read, and is otherwise `alarm_lost`."
docs/history.md: the alarm's row "has the time that was sent". With --control the bodies are small.
"""

from cluster_kit import *

cluster = Cluster(3800, flags=["--no-routes", "--shards", "1"], seeds=(0,)).boot(0)
save_one(cluster)
now, pad, wrong = int(time.time()), "" if CONTROL else "x" * (1 << 20), []


def located(vehicle, at=now, indent=None, **extras):
    location = {"timestamp": at, "coords": {"latitude": 50, "longitude": 8}, "extras": extras}
    return json.dumps({"device_id": vehicle, "location": location, "pad": pad}, indent=indent)


def send(vehicle, query, body, at=now, kind="application/json"):
    code, answer = cluster.request(0, "POST", "/v1/osmand" + query, body, kind)
    need(code == 200, answer)
    rows = cluster.request(0, "GET", "/v1/export?late=true&vehicle=" + vehicle)[1].decode().splitlines()[1:]
    off_s = [round(float(it.split(",")[1]) - at) for it in rows if "sos" in it]
    if off_s != [0] and (off_s or b"alarm_lost" not in answer or b"sos" not in answer):
        wrong.append(f"{vehicle}: " + (f"stored {off_s} s off" if off_s else "lost unsaid"))


send("old", "?id=old&alarm=sos", located("old", now - 259_200), now - 259_200)
send("truck", "?id=gateway&alarm=sos", located("truck"))
send("form", "", f"id=form&lat=50&lon=8&timestamp={now}&alarm=sos&pad={pad}", kind="application/x-www-form-urlencoded")
send("second", "", located("second", alarm=["door", "sos"]))
send("indented", "", located("indented", indent=1, alarm=["sos"]))
send("object", "", located("object", alarm={"sos": True}))
if b"sos" in cluster.request(0, "GET", "/v1/export?late=true&vehicle=gateway")[1]:
    wrong.append("gateway: it has the SOS of a request that names two vehicles")
verdict(wrong, "; ".join(wrong) or "each SOS is stored, or said to be lost")
