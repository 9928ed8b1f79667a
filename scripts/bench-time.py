#!/usr/bin/env python3
"""Says where the time went, from a close to its alerts, in a traced run of bench-capacity.py.

    scripts/bench-capacity.py backlog CONVOY --vehicles 8000000 --trace --keep DIR
    scripts/bench-time.py DIR

It prints tables in Markdown, for the healthy slices and for the slice at whose close a node was killed.
Times come from the nodes' logs and the client's report. What the cores did comes from a sample every
2 ms. To tell one kind of computing from another, build with RUSTFLAGS="-C force-frame-pointers=yes".
"""

import bisect
import json
import math
import re
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

SAMPLE_S = 0.002
SLICE_S = 10
# A slice closes so long after its start.
CLOSE_AFTER_S = 55

# Each phase, what it is counted over, and the log's line that ends it for one of those.
PHASES = [
    ("sealed, and changes sent", "shards", "sending Amendments"),
    ("all segments received", "cells", "collected Amendments"),
    ("clustered", "nodes", "done Cluster"),
    ("stitched and labelled", "nodes", "done Label"),
    ("nominated", "nodes", "done Nominate"),
    ("chained", "nodes", "done Resume"),
    ("routes scored", "nodes", "done Report"),
]

# Addresses, and the names of types, which say nothing of what a function does.
NOISE = re.compile(r"\t *[0-9a-f]+ (<<convoy_node::compute.*)?|::<.*")
# A sample goes to the first kind whose pattern its thread's name or its stack matches.
KINDS = [
    ("disk", r"ext4_|jbd2|blk_|submit_bio|fdatasync|vfs_fsync|unlink"),
    ("sending", r"tcp_|sock_|net_rx|ring_core|aes_gcm|rustls::"),
    ("computing: page faults", r"asm_exc_page_fault|madvise"),
    (
        "computing: storing fixes",
        r"shard::merge|prepare_views|Shard>::merge|take_packed",
    ),
    ("computing: feed, triage", r"read::evidence|control::alerts"),
    ("computing: sleepers", r"::sleepers::"),
    (
        "computing: archive",
        r"::archive|node::history::(?!machine)|convoy_history|[uU]nfiled|[cC]apture",
    ),
    ("computing: second judgement", r"second_segments|rescatter|rejudge"),
    ("computing: advancing", r"::advance|::settle"),
    ("computing: routes", r"convoy_routes|convoy_node::routes"),
    ("computing: segments", r"shard::segments|::segments|::revise"),
    ("computing: clusters", r"detect::cells"),
    ("computing: chains", r"detect::chain|nominate|Step.*::decide"),
    ("computing: verdicts, packing", r"judge|::pack\b"),
    ("computing: feed, triage", r"::feed|::read::|_triage|_dispatch|::control::|zstd"),
    ("computing: parsing, dealing", r"^http"),
    ("computing: Raft, calls, other", r"^(node|urgent|compute|background|wal|convoy)"),
    ("other programs", r""),
]


@dataclass
class Line:
    """One of a node's log."""

    at: float
    node: int
    what: str
    slice: int
    attempt: int


@dataclass
class Sample:
    at: float
    node: int
    kind: str


def read_logs(folder: Path) -> Iterator[Line]:
    for node, log in enumerate(sorted(folder.glob("node-*.log"))):
        for text in log.read_text().splitlines():
            if not text.startswith("{") or not text.endswith("}"):
                continue
            fields = {k.removeprefix("self."): v for k, v in json.loads(text).items()}
            at = datetime.fromisoformat(fields["timestamp"]).timestamp()
            what = f"{fields['message']} {fields.get('post', fields.get('stage', ''))}"
            if "run.slice" in fields and fields.get("ok", True):
                yield Line(at, node, what, fields["run.slice"], fields["run.number"])
            elif found := re.search(r"slice: (\d+)", fields.get("status", "")):
                yield Line(at, node, "published", int(found[1]), 0)


def read_profile(folder: Path, timetable: Any) -> list[Sample]:
    """An idle core's sample says whether its node had an fsync under way."""
    node_of = {core: n for n, cores in enumerate(timetable["cores"]) for core in cores}
    command = ["perf", "script", "--input", str(folder / "perf.data")]
    command += ["--fields", "comm,tid,cpu,time,event,ip,sym"]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    head = re.compile(r"\s*(.+?) +(\d+) \[(\d+)\] +([\d.]+): +(\S+)")
    syncing: dict[int, set[str]] = defaultdict(set)
    kinds: dict[str, str] = {}
    samples = []
    for record in re.split(r"\n(?=[^\t\n])", text):
        if not (found := head.match(record)):
            continue
        name, thread, core, uptime_s, event = found.groups()
        at = timetable["booted"] + float(uptime_s)
        node = node_of[int(core)]
        if "sys_enter" in event:
            syncing[node].add(thread)
        elif "sys_exit" in event:
            for threads in syncing.values():
                threads.discard(thread)
        elif name.startswith("swapper") and "net_rx" not in record:
            kind = "idle, in an fsync" if syncing[node] else "idle"
            samples.append(Sample(at, node, kind))
        else:
            stack = name + re.sub(NOISE, "", record[found.end() :])
            if stack not in kinds:
                kinds[stack] = next(k for k, rule in KINDS if re.search(rule, stack))
            samples.append(Sample(at, node, kinds[stack]))
    return sorted(samples, key=lambda it: it.at)


def close_of(number: int) -> int:
    return number * SLICE_S + CLOSE_AFTER_S


def spread(values: Iterable[float]) -> list[float]:
    """The values that half, 90% and all of them have reached."""
    ordered = sorted(values)
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1)]


def row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def heading(*cells: str) -> None:
    print()
    row(*cells)
    print("|---" * len(cells) + "|")


class Trace:
    def __init__(self, folder: Path) -> None:
        self.timetable = json.loads((folder / "timetable.json").read_text())
        self.report = json.loads((folder / "report.json").read_text())
        self.samples = read_profile(folder, self.timetable)
        self.times = [sample.at for sample in self.samples]
        self.lines: dict[int, list[Line]] = defaultdict(list)
        for line in sorted(read_logs(folder), key=lambda it: it.at):
            self.lines[line.slice].append(line)
        slices = self.report["alerts"]["slices"]
        self.waits_s = {it["slice"]: it["wait_ms"] / 1000 for it in slices}

    def ends(self, number: int, what: str) -> list[Line]:
        """The lines of the attempt that gave a slice's alerts."""
        lines = self.lines[number]
        published = next(it for it in lines if it.what == "published")
        if what == "published":
            return [published]
        reports = [it for it in lines if it.what == "done Report"]
        attempt = [it for it in reports if it.at <= published.at][-1].attempt
        return [it for it in lines if it.what == what and it.attempt == attempt]

    def between(self, start: float, end: float) -> list[Sample]:
        first, last = (bisect.bisect(self.times, at) for at in (start, end))
        return self.samples[first:last]

    def print_phases(self, slices: list[int]) -> None:
        heading("ms after the close", "over", "50%", "90%", "last", "last on node")
        for name, unit, what in [*PHASES, ("published", "slices", "published")]:
            lines = [it for number in slices for it in self.ends(number, what)]
            waits = spread(it.at - close_of(it.slice) for it in lines)
            lasts = Counter(self.ends(number, what)[-1].node for number in slices)
            where = ", ".join(f"{node} ({n}×)" for node, n in lasts.most_common())
            row(name, f"{len(lines)} {unit}", *(round(s * 1e3) for s in waits), where)
        waits = spread(self.waits_s[number] for number in slices)
        unit = f"{len(slices)} slices"
        row("at the client", unit, *(round(s * 1e3) for s in waits), "")

    def print_cores(self, slices: list[int]) -> None:
        """What the working nodes' cores did, in each phase, until its last was through.

        The last columns share the whole out by node.
        """
        columns: dict[str, Counter[str]] = defaultdict(Counter)
        by_node: dict[str, Counter[str]] = defaultdict(Counter)
        for number in slices:
            nodes = {it.node for it in self.ends(number, "done Report")}
            start = float(close_of(number))
            ends = [(name, self.ends(number, what)[-1].at) for name, _, what in PHASES]
            for name, end in [
                *ends[:1],
                *ends[2:],
                ("fed", start + self.waits_s[number]),
            ]:
                for sample in self.between(start, end):
                    if sample.node in nodes:
                        columns[name][sample.kind] += 1
                        by_node[f"node {sample.node}"][sample.kind] += 1
                start = max(start, end)
        columns["all"] = sum(columns.values(), Counter())
        columns |= sorted(by_node.items())
        heading("core-ms a slice, until", *columns)
        scale = SAMPLE_S * 1e3 / len(slices)
        for kind, _ in columns["all"].most_common():
            row(kind, *(round(it[kind] * scale) for it in columns.values()))
        row("all", *(round(it.total() * scale) for it in columns.values()))

    def print_spans(self, spans: dict[str, tuple[float, float]]) -> None:
        """What all the nodes' cores did, whether or not alerts waited."""
        counts = {
            name: Counter(it.kind for it in self.between(*span))
            for name, span in spans.items()
        }
        heading("cores", *spans)
        for kind, _ in sum(counts.values(), Counter()).most_common():
            cores = [
                counts[n][kind] * SAMPLE_S / (b - a) for n, (a, b) in spans.items()
            ]
            row(kind, *(f"{it:.2f}" for it in cores))


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    trace = Trace(Path(sys.argv[1]))
    warm, trouble, kill = (
        trace.timetable[k] for k in ("warm", "trouble", "kill_close")
    )
    for title, start, end in [
        ("Healthy", warm, trouble),
        ("The kill's slice", kill, kill + 1),
        ("The next two", kill + 1, kill + 2 * SLICE_S + 1),
    ]:
        if slices := [it for it in trace.waits_s if start <= close_of(it) < end]:
            print(f"\n### {title}")
            trace.print_phases(slices)
            trace.print_cores(slices)
    print("\n### All the time")
    spans = {"healthy": (warm, trouble), "5 s before the kill": (kill - 5, kill)}
    spans |= {"10 s after": (kill, kill + 10), "the next 10 s": (kill + 10, kill + 20)}
    trace.print_spans(spans)
    acks = trace.report["ingest"]["ack_ms"]
    print(
        "\nAcknowledgements:", ", ".join(f"{k} {ms:.0f} ms" for k, ms in acks.items())
    )


if __name__ == "__main__":
    main()
