"""Checks the promises of time, in real seconds, outside the faults for which the manual lets them lapse."""

import time
from itertools import pairwise

from check_rows import RowCheck
from cluster import close_ms
from scene import Scene
from verdicts import Verdicts


def check_times(scene: Scene, verdicts: Verdicts, rows: RowCheck, ended: float) -> None:
    cluster, expect = scene.cluster, verdicts.expect

    def during(since: float, until: float) -> list[str]:
        return [
            f"{it.what} {it.nodes}"
            for it in scene.faults
            if it.began < until and since < it.ended
        ]

    def promised(since: float, until: float, node: int | None = None) -> bool:
        lapses = (it for it in scene.faults if not it.timed or node in it.nodes)
        return scene.began <= since < ended and not any(
            it.began < until and since < it.ended for it in lapses
        )

    def clock(real: float) -> str:
        return time.strftime("%H:%M:%S", time.localtime(real))

    delays = []
    for number in range(cluster.first_slice, (cluster.at(ended) - 55_000) // 10_000):
        close, seen = (
            cluster.real(close_ms(number * 10_000)),
            scene.readers.first_seen.get(number, float("inf")),
        )
        expect(
            "NotEarly",
            seen >= close,
            "published before its close",
            number,
            close - seen,
        )
        if promised(close, min(seen, close + 10)):
            delays.append(round(seen - close, 2))
            expect(
                "AlertTime",
                seen - close <= 10,
                "over 10 s",
                clock(close),
                delays[-1],
                during(close, seen),
            )
    stalls = [0.0]
    probes = [
        it for it in scene.senders.tries if it.way == "probe" and it.sent >= scene.began
    ]
    for node in {it.node for it in probes}:
        own = [it for it in probes if it.node == node]
        # From the first request after a success to the next success.
        since = own[0].sent
        for done, following in pairwise([*own, own[-1]]):
            if set(done.fates) == {"saved"} or done is following:
                if promised(since, done.answered, node):
                    stalls.append(round(done.answered - since, 2))
                    expect(
                        "IngestTime",
                        stalls[-1] <= 3,
                        "a stall of over 3 s",
                        f"node {node}",
                        clock(since),
                        stalls[-1],
                        during(since, done.answered),
                    )
                since = following.sent
    for row, told in rows.told.items():
        close = cluster.real(close_ms(row.time))
        early = [
            it.by for it in told if it.by.sent < close - 3 and it.by.way != "flood"
        ]
        if not early or row.vehicle in scene.erasures:
            continue
        late = row[:2] not in rows.plain and any(it.fate == "kept" for it in told)
        # Time that the sender spent on the faulty node itself is not the cluster's.
        since = max(it.sent for it in early)
        excused = late and not all(
            promised(by.sent, by.answered, by.node)
            for _, by in told
            if since <= by.sent < close
        )
        verdicts.counts["late through a faulty node or a lapse"] += excused
        expect(
            "Timely",
            not late or excused,
            "sent over 3 s before its close, and late",
            clock(close),
            close,
            during(since, close),
            told,
        )
    if delays:
        verdicts.figures.setdefault(
            "close to alert, median and most",
            (sorted(delays)[len(delays) // 2], max(delays)),
        )
    verdicts.figures.setdefault("longest stall", max(stalls))
