"""Shows that tags cannot take so much memory that nodes stop saving positions (F48).

Three nodes have 512 MiB each. Two million vehicles are tagged in twenty files, each with a 36-byte
ID, and an owner and a cargo of 100 bytes. The cluster may refuse whole files from the third on, with
a 409 that names memory. All that it took must be there, and it must save a position before and after
a restart. With --control a tenth are tagged. The binary is $CONVOY, and the ports start at $PORT.
"""

import json
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from cluster_kit import CONTROL, Cluster, log, need, verdict

FILES, ROWS = 2 if CONTROL else 20, 100_000
cluster = Cluster(30560, flags=["--memory", "512MiB"]).boot(0, 1, 2)


def tag(text):
    return cluster.request(0, "POST", "/v1/tags", text, "text/csv", timeout=90)


def saves():
    for node in range(3):
        cluster.get("/v1/incidents", node)
    time.sleep(15)
    codes = [cluster.post(node, [f"probe-{node},{cluster.now()},50,8"])[0] for node in range(3)]
    log("each node's answer to a position:", codes)
    return 200 in codes


taken = 0
for file in range(FILES):
    numbers = range(file * ROWS, (file + 1) * ROWS)
    rows = (f"{it:036},{f'owner {it}':.<100},{f'load {it}':.<100}" for it in numbers)
    code, answer = tag("vehicle,owner,cargo\n" + "\n".join(rows))
    if code != 200 and (code != 409 or b"memory" not in answer or file < 2):
        verdict(True, f"file {file} gets {code} {answer}")
    taken += ROWS * (code == 200)
if json.loads(tag("vehicle,owner\nnobody,\n")[1])["tagged"] != taken:
    verdict(True, "the tags are not those that were answered 200")
before = saves()
cluster.stop(0, 1, 2)
cluster.start(0, 1, 2)
need(*cluster.whole(90))
after = saves()
verdict(
    not (before and after),
    f"{taken} tagged; saves before a restart: {before}; after: {after}",
)
