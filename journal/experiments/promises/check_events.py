"""Checks what readers and the webhook got against the final feed, and that against the reference."""

import base64
import hmac
import json
from collections import defaultdict
from itertools import pairwise, zip_longest
from typing import Any

from cluster import Cluster, Stuck
from readers import FEED
from rows import COLUMNS, Stored, as_csv, cells
from scene import Scene
from verdicts import Verdicts


def feed(cluster: Cluster, node: int, last: int) -> list[Any]:
    events, after = [], str(cluster.first_slice - 1)
    while "." in after or int(after) < last:
        page = cluster.get(f"{FEED}&wait=1&after={after}", node)
        events += page["events"]
        after = page["next"]
    return [it for it in events if it["slice"] <= last]


def difference(one: list[Any], other: list[Any]) -> object:
    return next(((a, b) for a, b in zip_longest(one, other) if a != b), None)


def key(event: Any) -> tuple[int, int]:
    return event["slice"], event["index"]


def check_feed(scene: Scene, verdicts: Verdicts, last: int) -> list[Any]:
    cluster, expect = scene.cluster, verdicts.expect
    events, *others = (feed(cluster, it, last) for it in cluster.healthy())
    verdicts.counts.update(it["type"].split(".")[0] + " events" for it in events)
    for other in others:
        expect(
            "Once",
            other == events,
            "two nodes' feeds differ",
            difference(other, events),
        )
    for name, got in scene.readers.events.items():
        number, _, index = scene.readers.cursors[name].partition(".")
        wanted = [it for it in events if key(it) <= (int(number), int(index or 10**9))]
        if name.startswith("part"):
            wanted = [it for it in wanted if it["index"] % 2 == int(name[-1])]
        verdicts.counts["events read live"] += len(got)
        expect(
            "Once",
            got == wanted,
            "a reader's events differ from the final feed",
            name,
            difference(got, wanted),
        )
    for a, b in pairwise(events):
        expect("Once", key(a) < key(b), "out of order", a, b)
    states: dict[tuple[str, str], str] = {}
    for event in events:
        family, _, step = event["type"].partition(".")
        if family in ("group", "route", "pace") and step != "forming":
            before = states.get((family, event["id"]))
            expect(
                "Once",
                before is None
                if step == "started"
                else before in ("started", "changed"),
                "an ID's events are out of turn",
                before,
                event,
            )
            states[family, event["id"]] = step
    verdicts.expect_none("Once", 0, scene.readers.refusals)
    return events


def check_reference(
    scene: Scene, verdicts: Verdicts, stored: list[Stored], last: int
) -> None:
    cluster, folder, expect = scene.cluster, scene.cluster.folder, verdicts.expect
    stored = stored + [
        it for erasure in scene.erasures.values() for it in erasure.stored
    ]
    (folder / "input.csv").write_bytes(
        as_csv((*COLUMNS, "received"), ((*cells(row), at) for row, at in stored))
    )
    (folder / "status.json").write_bytes(cluster.insist("/v1/status"))
    (folder / "inputs.jsonl").write_text(
        cluster.client("export", "--route-inputs").stdout
    )

    def reference(*flags: str) -> list[str]:
        done = cluster.run(
            "reference",
            f"{folder}/input.csv",
            f"--settings={folder}/status.json",
            f"--first-slice={cluster.first_slice}",
            f"--last-slice={last}",
            *flags,
        )
        if done.returncode:
            raise Stuck(f"reference: {done.stderr}")
        return done.stdout.splitlines()

    wanted = reference("--warnings", f"--route-inputs={folder}/inputs.jsonl")
    got = [
        it
        for it in cluster.client("alerts", "--warnings").stdout.splitlines()
        if json.loads(it)["slice"] <= last
    ]
    (folder / "reference.jsonl").write_text("\n".join(wanted))
    (folder / "alerts.jsonl").write_text("\n".join(got))
    for a, b in zip_longest(got, wanted):
        expect("Reference", a == b, "the feed and the reference differ", a, b)
    groups = defaultdict(list)
    for it in map(json.loads, reference("--groups")):
        groups[it["slice_end"]].append((it["id"], it["kind"], it["vehicles"]))
    for page in scene.readers.groups:
        listed = [(it["id"], it["kind"], it["vehicles"]) for it in page["groups"]]
        expect(
            "Groups",
            listed == groups[page["slice_end"]],
            "/v1/groups differs from the reference",
            page["slice_end"],
            difference(listed, groups[page["slice_end"]]),
        )
    done = cluster.client("verify", *([] if scene.erasures else ["--triage"]))
    # As the manual says, it cannot check the slices before an erasure, which may leave none.
    if not (scene.erasures and "nothing to verify" in done.stderr):
        expect(
            "Verify",
            done.returncode == 0,
            "`convoy verify` fails",
            done.stdout,
            done.stderr,
        )


def check_webhook(
    scene: Scene, verdicts: Verdicts, events: list[Any], through: int
) -> None:
    expect, secret = (
        verdicts.expect,
        base64.b64decode(scene.receiver.secret.removeprefix("whsec_")),
    )
    by_key = {key(it): it for it in events}
    taken: dict[str, Any] = {}
    for headers, body, was_taken in list(scene.receiver.messages):
        name, data = headers["webhook-id"], json.loads(body)["data"]
        digest = hmac.digest(
            secret, f"{name}.{headers['webhook-timestamp']}.".encode() + body, "sha256"
        )
        expect(
            "Delivered",
            f"v1,{base64.b64encode(digest).decode()}" in headers["webhook-signature"],
            "a bad signature",
            name,
        )
        if was_taken:
            expect(
                "Delivered",
                taken.setdefault(name, data) == data,
                "one ID for two messages",
                taken[name],
                data,
            )
    verdicts.counts["webhook messages"] += len(taken)
    firsts = [it for it in taken.values() if "index" in it and it["slice"] <= through]
    for a, b in pairwise(it for it in firsts if "released" not in it):
        expect("Delivered", key(a) < key(b), "out of order, or under two IDs", a, b)
    for data in firsts:
        event = by_key.get(key(data), {"id": None})
        expect(
            "Delivered",
            all(data.get(k) == v for k, v in event.items()),
            "not the feed's event",
            data,
            event,
        )
    arrived, told = {key(it) for it in firsts}, {it["id"] for it in firsts}
    for event in (it for it in events if it["slice"] <= through):
        kind = event["type"]
        convoy = (
            kind == "group.started"
            and event["kind"] == "convoy"
            and not event.get("suspect")
        )
        if (
            convoy
            or kind.startswith(("route.", "pace."))
            or (kind == "group.ended" and event["id"] in told)
        ):
            expect("Delivered", key(event) in arrived, "never delivered", event)
