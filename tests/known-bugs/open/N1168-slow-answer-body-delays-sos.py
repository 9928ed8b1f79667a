#!/usr/bin/env python3
"""A receiver that says 200 at once, and ends its answer's body later, makes each SOS wait for the one before it.

The receiver sends its status line and headers, works for 6 s, and then ends the chunked body. Four trucks press SOS
together. With --control it ends the body at once.
"""

from clients_kit import *

arrivals = {}


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        arrivals.setdefault(body["data"]["vehicles"][0], time.time())
        self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n")
        time.sleep(0 if CONTROL else 6)
        self.wfile.write(b"0\r\n\r\n")


cluster, server = Cluster(1), http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 50), Handler)
server.handle_error = lambda *_: None
background(server.serve_forever)
api(cluster, "PUT", "/v1/webhooks/pager", {"url": f"http://127.0.0.1:{PORT + 50}/"})
time.sleep(3)
rows = [{"vehicle": f"truck-{it}", "time": int(time.time() * 1000), "lat": 50 + it, "lon": 8, "alarm": "sos"} for it in range(4)]
need(api(cluster, "POST", "/v1/positions", rows)["saved"] == 4, "the presses are not saved")
saved_at = time.time()
need(until(40, lambda: len(arrivals) == 4), "a press has not come at all")
delays = sorted(round(max(0, it - saved_at), 1) for it in arrivals.values())
verdict(delays[-1] > 4, f"four presses reached a receiver that says 200 at once after {delays} s")
