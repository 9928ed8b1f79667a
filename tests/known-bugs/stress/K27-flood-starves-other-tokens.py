#!/usr/bin/env python3
"""One token's flood fills the nodes' memory, and another token's fleet is then refused too.

The flood is 250,000 vehicles that report up to ten times a second, to a node of 256 MiB. With --control there is none.
The fleet sends 2,000 fixes four times a second, which is too much for a light token.
"""

import os, ssl, subprocess, sys, tempfile, time, urllib.error, urllib.request
from stress_kit import BIN, CONTROL, Cluster, background, give_up, log

keys = tempfile.TemporaryDirectory()
subprocess.run([BIN, "keys", "--out", keys.name + "/k"], capture_output=True, check=True)
token = lambda name: open("%s/k/tokens/%s" % (keys.name, name)).read().strip()
os.environ.update(CONVOY_CA=keys.name + "/k/ca.pem", CONVOY_TOKEN=token("admin"))
context = ssl.create_default_context(cafile=os.environ["CONVOY_CA"])
context.verify_flags &= ~ssl.VERIFY_X509_STRICT


class KeyedCluster(Cluster):
    def url(self, i):
        return super().url(i).replace("http", "https")

    def request(self, i, method, path, body=None, timeout=10, sender="admin"):
        headers = {"Content-Type": "text/csv", "Authorization": "Bearer " + token(sender)}
        request = urllib.request.Request(self.url(i) + path, body, headers, method=method)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)).open(
                request, timeout=timeout
            ) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read()
        except OSError as error:
            return 0, repr(error).encode()


cluster = KeyedCluster(30900, nodes=1, flags=["--memory", "256MiB", "--keys", keys.name + "/k/hosts/localhost"])
HEADER = b"vehicle,time,lat,lon\n"


def flood(part):
    rows = b"".join(b"f%d-%d,TIME,%.4f,%.4f\n" % (part, k, 40 + k / 5000, 5 + part) for k in range(50_000))
    while not cluster.done:
        cluster.request(0, "POST", "/v1/positions", HEADER + rows.replace(b"TIME", b"%d" % cluster.now_ms()))
        time.sleep(0.1)


def tracker():
    rows = b"".join(b"truck%d,%d,%.3f,20\n" % (k, cluster.now_ms(), 40 + k / 100) for k in range(2_000))
    return cluster.request(0, "POST", "/v1/positions", HEADER + rows, sender="ingest")[1]


if b'"saved":2000' not in tracker():
    give_up("the tracker is refused before the flood")
for part in range(0 if CONTROL else 5):
    background(flood, part)
end, saved_at = time.time() + 90, time.time()
while time.time() < end:
    answer = tracker()
    if b'"saved":2000' in answer:
        saved_at = time.time()
    elif b"memory" in answer and time.time() - saved_at > 10:
        log("BUG: the other token has saved nothing for 10 s:", answer.decode().strip())
        sys.exit(1)
    time.sleep(0.25)
log("fine: the other token was never refused for 10 s; the node has %d MiB" % cluster.memory_mib(0))
