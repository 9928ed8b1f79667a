#!/usr/bin/env python3
"""An hour's backlog of a quarter of the fleet is kept, each fix once, and makes no live fix late.

Three nodes of $MEMORY carry $VEHICLES vehicles. Eight senders offer the backlog as fast as it is taken, in the order of its
times, and send every tenth request twice. With --control there is no backlog.
"""

import collections, json, os, struct, subprocess, sys, time

from stress_kit import BIN, CONTROL, Cluster, background, give_up, log

VEHICLES, DURATION_S = int(os.environ.get("VEHICLES", "100000")), os.environ.get("DURATION_S", "180")
ROWS, ROUNDS, MARK = 5_000, 0 if CONTROL else 450, b"<TIME>"
cluster = Cluster(30900, cores=1, flags=["--memory", os.environ.get("MEMORY", "1GiB")])
report, began_ms = cluster.dir + "/report.json", cluster.now_ms()
flags = ["--vehicles", str(VEHICLES), "--late-share", "0", "--warm-up-s", "15", "--duration-s", DURATION_S, "--report", report]
bench = cluster.spawn("bench", "bench", *flags)


def template(first):
    ids = range(first, first + ROWS)
    rows = (b"\x0cheld-%07d" % k + MARK + struct.pack("<Bii", 0, 400_000_000 + 97 * k, 50_000_000 + k * k % 10**7) for k in ids)
    return b"CVFX\x01" + struct.pack("<I", ROWS) + b"".join(rows)


templates = [template(first) for first in range(0, VEHICLES // 4, ROWS)]
requests = [(began_ms - 4_000_000 + 8_000 * turn, body) for turn in range(ROUNDS) for body in templates]
unsent, answers = collections.deque(requests + requests[::10]), collections.Counter()


def drain(node):
    while unsent:
        time_ms, body = unsent.popleft()
        body = body.replace(MARK, time_ms.to_bytes(6, "little"))
        while True:
            code, answer = cluster.request(node, "POST", "/v1/positions", body, "application/vnd.convoy.fixes", timeout=30)
            answers[code] += 1
            if answer.count(b'"kept":true') == ROWS:
                break
            time.sleep(1)


time.sleep(20)
began = time.time()
for sender in [background(drain, k % 3) for k in range(8)]:
    sender.join()
took_s, was_live = time.time() - began, bench.poll() is None
log("%d fixes were kept in %.0f s; answers: %s" % (ROWS * len(requests), took_s, dict(answers)))
bench.wait()
if not (was_live and os.path.exists(report)):
    give_up("the live load ended first, or gave no report: " + open(cluster.dir + "/bench.out").read()[-300:])
figures = json.load(open(report))
ingest, late = figures["ingest"], figures["fixes"]["late"] + figures["fixes"]["unsent"]
log(
    "live: %d fixes late or unsent; acknowledgements %s; alerts %s"
    % (late, ingest["ack_ms"], figures["alerts"]["close_to_alert_ms"])
)
log("peak memory in MiB:", [cluster.memory_mib(i, "VmHWM") for i in range(3)])
began = time.time()
export = subprocess.Popen([BIN, "export", "--late", "--url", cluster.urls()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
count = int(subprocess.run(["grep", "-c", "^held-"], stdin=export.stdout, capture_output=True).stdout)
log("the export has %d of them, after %.0f s" % (count, time.time() - began))
sys.exit(export.wait() != 0 or late > 0 or count != ROWS * len(requests))
