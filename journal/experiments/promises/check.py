"""Stops the load, and checks the whole record."""

import time

from check_events import check_feed, check_reference, check_webhook
from check_rows import RowCheck
from check_times import check_times
from cluster import Stuck, log
from scene import Scene
from verdicts import Verdicts


def check(scene: Scene, verdicts: Verdicts) -> None:
    cluster, ended = scene.cluster, time.time()
    scene.receiver.mended.set()
    scene.senders.stop()
    through = (cluster.now() - 55_000) // 10_000 + 1
    while True:
        status = cluster.get("/v1/status")
        published = (status["published"] or 0) > through
        if published and (
            time.time() > ended + 40
            or not any(it["lag_slices"] for it in status["webhooks"])
        ):
            break
        if time.time() > ended + 45:
            raise Stuck(f"slice {through} is not published: {status['problems']}")
        time.sleep(0.3)
    scene.readers.stop()
    last = max(
        cluster.get("/v1/alerts?after=now", it)["published"] for it in cluster.healthy()
    )
    log("checking")
    rows = RowCheck(scene, verdicts)
    rows.run()
    check_times(scene, verdicts, rows, ended)
    log("rows checked")
    events = check_feed(scene, verdicts, last)
    check_reference(scene, verdicts, rows.stored, last)
    if not scene.restored:
        scene.mutes.check(verdicts)
        check_webhook(scene, verdicts, events, through)
    cluster.observe()
    panics = [
        line
        for it in cluster.folder.glob("n*.log")
        for line in it.read_text().splitlines()
        if "panicked" in line
    ]
    verdicts.expect_none("Recovers", len(scene.faults), cluster.exits + panics)
    verdicts.expect(
        "Memory",
        cluster.peak_mib <= cluster.shape.memory_mib + 256,
        "over its limit",
        cluster.peak_mib,
    )
    verdicts.counts.update(f"fault: {it.what}" for it in scene.faults)
    verdicts.counts.update(
        slices=last - cluster.first_slice + 1,
        erasures=len(scene.erasures),
        exported=len(rows.stored),
    )
    verdicts.figures |= {
        "peak MiB": cluster.peak_mib,
        "shards": [*scene.shard_counts, status["active_shards"]],
        "history files": sum(
            it["history"]["files"] for it in status["replicas"] if it["history"]
        ),
        "codes": dict(scene.senders.codes),
    }
    log("checked")
