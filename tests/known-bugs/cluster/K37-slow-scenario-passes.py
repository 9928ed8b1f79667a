#!/usr/bin/env python3
"""The fault runner, as CI calls it, passes a scenario whose cluster breaks the promises of time.

Here every node also stands still for 15 s in the middle of the scenario. `convoy-faults` must lie beside $CONVOY.
With --control the runner gets `--timed`.
"""

from pathlib import Path
from cluster_kit import *


def descendants(pid):
    children = [int(it) for file in Path("/proc/%d/task" % pid).glob("*/children") for it in file.read_text().split()]
    return children + [it for child in children for it in descendants(child)]


def nodes():
    try:
        return [pid for pid in descendants(runner.pid) if b"\0node\0" in Path("/proc/%d/cmdline" % pid).read_bytes()]
    except OSError:
        return []


with tempfile.TemporaryDirectory() as scratch:
    command = [Path(CONVOY).with_name("convoy-faults"), "--convoy", CONVOY, "run", "kill-at-random", "--scratch", scratch]
    command += ["--port", os.environ.get("PORT", "3800")] + ["--timed"] * CONTROL
    runner = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    atexit.register(runner.terminate)
    need(until(60, nodes), "no node started")
    time.sleep(15)
    stopped = until(10, nodes)
    for how, seconds in (signal.SIGSTOP, 15), (signal.SIGCONT, 0):
        for pid in set(stopped) & set(nodes()):
            os.kill(pid, how)
        time.sleep(seconds)
    report = runner.communicate()[0]

need("SLOW" in report, "the scenario was not just slow")
verdict(runner.returncode == 0, "the scenario is SLOW, and the runner exits with %d" % runner.returncode)
