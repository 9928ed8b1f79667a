"""Plays every story on clusters of its own, and prints a verdict for each promise.

    python3 run.py BINARY PORT [--seed N] [--seconds N] [--stories NAME ...]

It uses the 1,000 ports from PORT, and takes under 10 minutes on three cores. Exit 1 means that a promise
was broken or a story did not finish. Such a story's logs and exports stay in TMPDIR.
"""

import argparse
import gc
import os
import pickle
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from pathlib import Path

from check import check
from cluster import Cluster, Stuck
from scene import Scene
from stories import DEFAULT, STORIES
from verdicts import Verdicts

PROMISES = {
    "Durable": "every saved row is in the export, unaltered",
    "LateIsKept": "every kept row is in the export with late rows, once",
    "NothingElse": "nothing refused or unsent is stored; one position at one time",
    "Answered": "every row gets one status",
    "TrueStatus": "bad rows are invalid, and good ones never",
    "Late": "late exactly after the close, with the right code",
    "Repeats": "repeats are saved and rivals conflict, also after the close",
    "Retryable": "a refused request is a 429 or 503 with Retry-After",
    "Export": "exports amid faults are whole, and past windows final",
    "Erased": "erased rows stay away",
    "ErasedRepeat": "a row that is saved again after its erasure is exported",
    "Once": "each event once, in order, the same for every reader and node",
    "Reference": "the feed equals `convoy reference` on the export, byte for byte",
    "Groups": "/v1/groups equals the reference's groups",
    "Verify": "`convoy verify` passes, with --triage if nothing was erased",
    "Delivered": "the webhook gets its events, signed, in order, under one ID",
    "Kept": "a mute is stored once, and a deleted one stays deleted",
    "Recovers": "whole within 90 s of each fault's end; no node exits",
    "Restore": "all these hold again after a restore, as of the backup",
    "Memory": "at most 256 MiB over `memory`",
    "TokenShare": "a flood is refused, and another token is not",
    "NotEarly": "no slice before its close",
    "AlertTime": "alerts within 10 s of the close",
    "IngestTime": "no stall over 3 s on a healthy node",
    "Timely": "nothing late that was sent over 3 s before its close",
    "Finished": "each story and its check ran to the end",
}


def play(binary: str, port: int, folder: Path, seed: int, seconds: int) -> None:
    # A collection over millions of recorded rows would stop the clients, and count as the cluster's stall.
    gc.disable()
    story, shape = STORIES[folder.name]
    cluster, verdicts, restored = (
        Cluster(binary, port, folder, shape),
        Verdicts(),
        Verdicts(),
    )
    threading.excepthook = lambda it: verdicts.expect(
        "Finished",
        False,
        "a client failed",
        *traceback.format_exception(it.exc_value)[-3:],
    )
    try:
        scene = Scene(cluster, seed, seconds)
        try:
            for _ in story(scene, verdicts):
                if scene.left() < 5:
                    break
        except Stuck as problem:
            verdicts.expect("Recovers", False, "stuck", scene.faults[-1:], problem)
        check(scene, restored if scene.restored else verdicts)
        verdicts.expect_none("Restore", restored.checks.total(), restored.examples)
        verdicts.checks["Finished"] += 1
    except BaseException:
        verdicts.expect(
            "Finished", False, "broke off", traceback.format_exc()[-900:], cluster.exits
        )
        raise
    finally:
        cluster.close()
        (folder / "verdicts").write_bytes(pickle.dumps(verdicts))


def side_by_side(options: argparse.Namespace, names: list[str], root: Path) -> None:
    children, deadline = [], time.time() + options.seconds + 93
    try:
        for name in names:
            place, folder = list(STORIES).index(name), root / name
            folder.mkdir()
            seconds = 55 if name == "flood" else options.seconds
            words = [
                options.binary,
                str(options.port + 100 * place),
                f"--seed={options.seed + place}",
                f"--seconds={seconds}",
                f"--play={folder}",
            ]
            with (folder / "story.log").open("w") as file:
                children.append(
                    subprocess.Popen(
                        [sys.executable, __file__, *words], stdout=file, stderr=file
                    )
                )
        while time.time() < deadline and any(it.poll() is None for it in children):
            time.sleep(0.5)
    finally:
        for child in children:
            child.terminate()
            child.wait()


def report(root: Path, names: list[str]) -> bool:
    results: dict[str, Verdicts] = {
        it: pickle.loads((root / it / "verdicts").read_bytes()) for it in names
    }
    for name, result in results.items():
        print(f"\n{name}: {result.figures}\n  {dict(sorted(result.counts.items()))}")
        for (promise, problem), count in result.failures.items():
            print(f"  ! {count} x {promise}: {problem}")
        for example in result.examples:
            print(f"    {example}")
        if not result.failures:
            shutil.rmtree(root / name)
        elif not os.environ.get("KEEP_DISKS"):
            for disk in [it for it in (root / name).iterdir() if it.is_dir()]:
                shutil.rmtree(disk)
    print(
        "\nin all:",
        dict(
            sorted(sum((it.counts for it in results.values()), Counter[str]()).items())
        ),
        "\n",
    )
    for promise, words in PROMISES.items():
        checks = sum(it.checks[promise] for it in results.values())
        broken = [
            name
            for name, it in results.items()
            if any(key[0] == promise for key in it.failures)
        ]
        verdict = "BROKEN" if broken else "held" if checks else "unchecked"
        print(f"{verdict:9} {promise:12} {checks:9,} checks  {words}", broken or "")
    return not any(it.failures for it in results.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("port", type=int)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument(
        "--seconds",
        type=int,
        default=200,
        help="of faults, in each story but the flood",
    )
    parser.add_argument("--stories", nargs="+", choices=list(STORIES), default=DEFAULT)
    parser.add_argument("--play", type=Path, help=argparse.SUPPRESS)
    options, began = parser.parse_args(), time.time()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped, or out of time"))
    if options.play:
        play(options.binary, options.port, options.play, options.seed, options.seconds)
        return
    root = Path(tempfile.mkdtemp(prefix="promises-"))
    print(f"{options.binary}, seed {options.seed}, logs in {root}", flush=True)
    for first in range(0, len(options.stories), 4):
        side_by_side(options, options.stories[first : first + 4], root)
    held = report(root, options.stories)
    print(
        f"\n{'All held' if held else f'NOT ALL HELD: see {root}'}, after {time.time() - began:.0f} s"
    )
    if held:
        root.rmdir()
    sys.exit(not held)


if __name__ == "__main__":
    main()
