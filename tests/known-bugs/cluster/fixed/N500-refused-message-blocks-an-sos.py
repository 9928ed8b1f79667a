#!/usr/bin/env python3
"""A receiver that refuses one message gets no later SOS, and a tenant's gets an SOS only at the close.

Promise (webhooks.md): an alarm waits for one attempt of another message at most, and is sent once.
Steps: the service's receiver and a tenant's refuse a truck's `dark` alert, and another's `tow`. A third truck then presses
SOS twice within one slice. An admin skips the `tow`, and the receivers stop refusing. With --control nothing is refused.
"""

from guard_kit import *

cluster = Cluster(15500, speed=10, nodes=1)
taken, refused, is_picky = collections.defaultdict(list), collections.defaultdict(list), not CONTROL


class Picky(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        is_refused = is_picky and not message["data"]["vehicle"].endswith("robbed")
        (refused if is_refused else taken)[self.path[1:]].append(message)
        self.send_response(400 if is_refused else 204)
        self.end_headers()

    def log_message(self, *_):
        pass


def told(name, vehicle, messages=taken):
    return [it for it in messages[name] if it["type"] == "guard.started" and it["data"]["vehicle"].endswith(vehicle)]


def wait_for(holds):
    until = time.time() + 30
    while not holds() and time.time() < until:
        time.sleep(0.05)
    return holds()


receiver = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.port + 41), Picky)
threading.Thread(target=receiver.serve_forever, daemon=True).start()
names, url = ["pager", "acme"], "http://127.0.0.1:%d/" % (cluster.port + 41)
cluster.call("PUT", "/v1/plans/p", {"vehicles": ["acme::dark", "acme::towed"], "dark_s_max": 60})
cluster.call("PUT", "/v1/webhooks/pager", {"url": url + "pager"})
cluster.call("PUT", "/v1/tenant-webhooks/acme", {"url": url + "acme"})
cluster.play([Tracker("acme::dark", path((0, 0, 9000)), off=[(30, 1e9)]), Tracker("acme::towed", path((0, 0, 5000)))])
cluster.at(120)
have_come = lambda *vehicles: all(told(a, b) or told(a, b, refused) for a in names for b in vehicles)
need(wait_for(lambda: have_come("dark")), "no dark alert was sent")
cluster.send([cluster.row("acme::towed", round(cluster.now()) + 0.1, degrees(0, 5000), "tow")])

pressed = round(cluster.now())
cluster.send([cluster.row("acme::robbed", pressed - it, degrees(0, 0), "sos") for it in (0, 1)])
wait_for(lambda: have_come("towed") and all(len(told(it, "robbed")) >= 2 for it in names))
for name in names:
    times = sorted(cluster.second(it["timestamp"]) for it in told(name, "robbed"))
    if times != [pressed - 1, pressed]:
        verdict(True, f"{name} has the presses of {times}, and not those of {pressed - 1} and {pressed}")

if is_picky:
    listed = lambda: cluster.call("GET", "/v1/webhooks")["webhooks"][0]
    need(wait_for(lambda: "an alarm of slice" in (listed()["problem"] or "")), "the refused alarm is not shown")
    # A change repeats the messages that are not yet saved as delivered.
    need(wait_for(lambda: listed()["delivered"] >= 2), "the presses are not saved as delivered")
    towed_in = told("pager", "towed", refused)[0]["data"]["slice"]
    need(wait_for(lambda: cluster.call("GET", "/v1/status")["published"] >= towed_in), "its slice does not close")
    cluster.call("PATCH", "/v1/webhooks/pager", {"after": str(towed_in)})
    time.sleep(2)
is_picky = False
goal = cluster.call("GET", "/v1/status")["published"] + 3
cursors = lambda: [it["after"] for kind in ("", "tenant-") for it in cluster.call("GET", f"/v1/{kind}webhooks")["webhooks"]]
need(wait_for(lambda: all(int(it.split(".")[0]) >= goal for it in cursors())), "an endpoint does not catch up")
counts = [[len(told(name, it)) for it in ("robbed", "towed")] for name in names]
verdict(counts != [[2, int(CONTROL)], [2, 1]], f"the service's and the tenant's counts of SOS and tow are {counts}")
