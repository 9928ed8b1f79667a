#!/usr/bin/env python3
"""If the store lists an object but refuses to give it, an erasure never ends and exports fail, while status says `no problems`.

History moves to a store. Its first objects then answer a GET with 403, as Amazon's do once a lifecycle rule has archived
them. A vehicle is erased and an export is begun, and status is read for 130 s. With --control nothing is archived.
"""

from restore_kit import *

store = Store(int(os.environ.get("PORT", 28000)) + 61)
os.environ.update(store.env)
cluster = Cluster(28000, 60, ["--shards", "1", "--history-store", "s3://fleet/h", "--history-local", "1min"]).boot(0, 1, 2)
Load(cluster, lambda at: [f"truck-{n},{at},40,{5 + n * 0.02 + random.random() * 1e-4:.7f}" for n in range(50)])
replicas = lambda: (cluster.status() or {}).get("replicas", [])
history = lambda field, log="": sum(it["history"][field] for it in replicas() if it["name"].startswith(log))
need(until(80, lambda: history("remote_bytes", "shard")), "nothing is uploaded")
archived = set() if CONTROL else {key for key in list(store.data) if "/fixes-" in key or "/1/merged-" in key}
usual, exports = store.answer, []


def answer(method, target, *rest):
    if method == "GET" and urllib.parse.unquote(target)[len("/fleet/") :] in archived:
        return 403, b"<Error><Code>InvalidObjectState</Code><Message>it is archived</Message></Error>", []
    return usual(method, target, *rest)


store.answer = answer
admin(cluster, "erase", "truck-7")
background(lambda: exports.append(cluster.cli("export", "-o", cluster.dir + "/all.csv")[0]))
time.sleep(3)
problems = lambda: (cluster.status() or {}).get("problems")
if until(130, lambda: problems() or (exports and not history("erasures_pending")), 2):
    verdict(False, f"the erasure has ended, or status says why not: {problems()}")
need(any(exports), "the erasure is pending, but the export has not failed")
verdict(
    True, f"with {len(archived)} unreadable objects, the export failed and the erasure is pending, but status has no problems"
)
