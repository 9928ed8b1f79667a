"""Counts a first day's gatherings in traffic that has none, as in journal/standing-groups.md.

Usage: false-gatherings.py CONVOY PORT CLOCK_SPEED MINUTES SIM_FLAG...
"""

import collections
import json
import subprocess
import sys
import tempfile
import time
import urllib.request
from typing import Any

convoy, port, speed, minutes, *flags = sys.argv[1:]
url = f"http://127.0.0.1:{port}"


def get(path: str) -> Any:
    with urllib.request.urlopen(url + path, timeout=60) as answer:
        return json.load(answer)


with tempfile.TemporaryDirectory() as folder:
    listen = [
        "--listen",
        f"127.0.0.1:{port}",
        "--peer-listen",
        f"127.0.0.1:{int(port) + 1}",
    ]
    options = ["--data", folder, "--clock-speed", speed, "--no-routes", *listen]
    started = [subprocess.Popen([convoy, "node", *options])]
    try:
        subprocess.run([convoy, "status", "--url", url, "--wait", "60"], check=True)
        get("/v1/incidents")
        started.append(subprocess.Popen([convoy, "sim", "--url", url, *flags]))
        time.sleep(float(minutes) * 60 / float(speed))
        counts = collections.Counter[tuple[str, bool]]()
        while page := get(f"/v1/incidents?limit=1000&offset={counts.total()}")[
            "incidents"
        ]:
            counts.update(
                (it["concern"] or "convoy", bool(it.get("ended"))) for it in page
            )
        print("alerts by concern, and whether they have ended:", dict(counts))
        print("positions:", get("/v1/status")["nodes"][0]["health"]["fixes"])
    finally:
        for process in started:
            process.kill()
            process.wait()
