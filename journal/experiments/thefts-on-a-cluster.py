#!/usr/bin/env python3
"""Stages thefts of watched trucks on three nodes, kills the coordinator, and checks the alerts.

Usage: thefts-on-a-cluster.py CONVOY PORT. It takes four minutes. See ../guarding-a-load.md.
"""

import http.server
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

CONVOY, PORT, SPEED, LENGTH_S = sys.argv[1], int(sys.argv[2]), 8, 1600
Place = tuple[float, float]
urls = [f"http://127.0.0.1:{PORT + node}" for node in range(3)]
heard: list[tuple[str, Any]] = []


def detour(s: float) -> Place:
    return 20 * min(s, 250), 20 * min(max(s - 250, 0), 300)


def zigzag(s: float) -> Place:
    s = min(max(s, 0), 540)
    return 450 * (s // 60) + 15 * min(30, s % 60), 450 * (s // 60) + 15 * max(
        0, s % 60 - 30
    )


def brakes(s: float) -> Place:
    return 20 * min(s, 200) - max(min(s, 200) - 160, 0) ** 2 / 4, 0


# Each has its road, its way, and its alerts. Roads -2 to 0 have past trips.
STORIES: dict[str, tuple[int, Callable[[float], Place | None], set[str]]] = {
    "cut-off": (1, lambda s: (20 * s, 0) if s < 300 else None, {"silent"}),
    "sparse": (
        2,
        lambda s: (20 * s, 0) if s < 300 or s % 300 == 0 else None,
        {"silent"},
    ),
    "detour": (0, detour, {"route", "stop"}),
    "usual-customer": (-1, detour, {"route", "stop"}),
    "new-consignee": (-2, detour, {"route", "stop"}),
    "jammed": (
        3,
        lambda s: brakes(s) if s < 290 else (12_600, 0) if s > 900 else None,
        {"dark"},
    ),
    "frozen": (4, lambda s: (20 * min(s, 300), 0), {"frozen"}),
    "taken": (5, lambda s: (12 * max(s - 320, 0), 0), {"exit"}),
    "sos": (6, lambda s: (15 * s - 4_800, 0), {"entry", "alarm"}),
    "leaps": (7, lambda s: (10 * s + 150_000 * (s > 320), 0), {"leap"}),
    "tailed": (8, zigzag, {"corridor", "tail", "stop"}),
    "stands": (9, brakes, {"stop"}),
    "watched-late": (10, lambda s: (20 * s, 0) if s < 100 else None, {"dark"}),
    "honest": (11, lambda s: (15 * s, 0), set()),
    "escorted": (
        12,
        lambda s: (zigzag(s)[0] + 15 * max(s - 540, 0), zigzag(s)[1]),
        set(),
    ),
    "sos-without-a-fix": (13, lambda s: (15 * s, 0), {"alarm"}),
    "sos-from-a-backlog": (14, lambda s: (15 * s, 0), {"alarm"}),
}
OTHERS: dict[str, tuple[int, Callable[[float], Place | None]]] = {
    "car": (8, lambda s: zigzag(s - 3)),
    "van": (8, lambda s: (4_060 + 15 * max(700 - s, 0), 4_050)),
    "escort": (12, lambda s: zigzag(s - 8)),
}


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        heard.append((self.headers["webhook-id"], body["data"]))
        self.send_response_only(204)
        self.end_headers()


def ask(method: str, path: str, body: Any = None) -> tuple[int, str]:
    data = None if body is None else json.dumps(body).encode()
    for _ in range(100):
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(
            random.choice(urls) + path, data, headers, method=method
        )
        try:
            with urllib.request.urlopen(request) as reply:
                return reply.status, reply.read().decode()
        except urllib.error.HTTPError as error:
            if error.code < 500 and error.code != 429:
                return error.code, error.read().decode()
        time.sleep(0.1)
    raise TimeoutError(path)


def must(method: str, path: str, body: Any = None) -> Any:
    status, text = ask(method, path, body)
    assert status < 300, (path, text)
    return json.loads(text or "null")


def lon_lat(road: int, place: Place) -> list[float]:
    return [9 + place[0] / 111_195, 1 + 0.3 * road + place[1] / 111_195]


def row(vehicle: str, road: int, place: Place, at_s: float) -> dict[str, Any]:
    noise = 0 if vehicle == "frozen" else 3
    lon, lat = lon_lat(
        road, (random.gauss(place[0], noise), random.gauss(place[1], noise))
    )
    return {"vehicle": vehicle, "time": int(at_s), "lat": lat, "lon": lon}


def now_s() -> float:
    return float(must("GET", "/v1/status")["now_ms"]) / 1000


def prepare(folder: Path) -> None:
    past = [
        row(f"past{road}-{trip}", road, (20 * min(max(s, 0), 750), 0), began + s)
        for road in range(-2, 1)
        for trip in range(40)
        for began in [now_s() - 20_000 + 120 * trip]
        for s in range(-300, 1200, 5)
    ]
    (folder / "past.jsonl").write_text("".join(json.dumps(it) + "\n" for it in past))
    subprocess.run(
        [CONVOY, "seed", "--url", urls[0], folder / "past.jsonl"], check=True
    )
    must("PUT", "/v1/webhooks/all", {"url": f"http://127.0.0.1:{PORT + 9}/"})
    for name, road in [("yard", 5), ("port", 6)]:
        corners = [(-300, -300), (300, -300), (300, 300), (-300, 300), (-300, -300)]
        ring = [lon_lat(road, it) for it in corners]
        must("PUT", f"/v1/zones/{name}", {"type": "Polygon", "coordinates": [ring]})
    must(
        "PUT",
        "/v1/priorities",
        {**must("GET", "/v1/priorities"), "risk_zones": ["port"]},
    )
    must(
        "POST",
        "/v1/tags",
        [{"vehicle": it, "watched": it != "watched-late"} for it in STORIES],
    )
    line = {
        "type": "LineString",
        "coordinates": [lon_lat(8, (0, 0)), lon_lat(8, (30_000, 0))],
    }
    must("PUT", "/v1/plans/run", {"vehicles": ["tailed"], "route": line})
    must("PUT", "/v1/plans/night", {"vehicles": ["taken"], "secure_zones": ["yard"]})
    must("PUT", "/v1/plans/team", {"vehicles": ["escorted", "escort"]})
    for vehicle, east_m in [("usual-customer", 15_000), ("new-consignee", 17_000)]:
        lon, lat = lon_lat(STORIES[vehicle][0], (east_m, 0))
        must("POST", "/v1/destinations", [{"vehicle": vehicle, "lat": lat, "lon": lon}])
    lines: list[Any] = [
        [],
        [[9, 1]],
        [[9, 1], [9, 91]],
        [[9, 1], ["9", 2]],
        [[5e5, 5e6], [6e5, 5e6]],
    ]
    bad: list[Any] = [
        {"route": {"type": "LineString", "coordinates": it}} for it in lines
    ]
    bad += [
        {"route": {"type": "Point", "coordinates": [9, 1]}},
        {"route": line, "width_m": 0},
    ]
    for terms in [*bad, {"stop_zones": ["nowhere"]}]:
        status, text = ask("PUT", "/v1/plans/bad", {"vehicles": ["honest"], **terms})
        print(status, text.strip())
        assert 400 <= status < 500


def drive(folder: Path) -> None:
    zero_s = now_s() + 300
    ways = {name: it[:2] for name, it in STORIES.items()} | OTHERS
    for s in range(-300, LENGTH_S, 5):
        time.sleep(max(zero_s + s - now_s(), 0) / SPEED)
        places = {name: (road, way(max(s, 0))) for name, (road, way) in ways.items()}
        rows = {
            name: row(name, road, at, zero_s + s)
            for name, (road, at) in places.items()
            if at
        }
        if s == 330:
            rows["sos"]["alarm"] = "sos"
        elif s == 500:
            rows["sos-without-a-fix"] |= {"alarm": "sos", "lat": None, "lon": None}
            rows["sos-from-a-backlog"] |= {"alarm": "sos", "time": int(zero_s) - 900}
        elif s == 280:
            must("POST", "/v1/tags", [{"vehicle": "watched-late", "watched": True}])
        must("POST", "/v1/positions", list(rows.values()))
        if s == 335:
            node = must("GET", "/v1/status")
            url = next(
                it["url"]
                for it in node["nodes"]
                if it["address"] == node["coordinator"]
            )
            pid = folder / f"cluster/node-{urls.index(url)}.pid"
            os.kill(int(pid.read_text().split()[0]), signal.SIGKILL)
            urls.remove(url)


def check() -> bool:
    time.sleep(3)
    is_right, events = True, dict(heard).values()
    board = ask("GET", "/v1/incidents?limit=500")[1]
    for name, (_, _, owed) in STORIES.items():
        own = [
            it
            for it in events
            if it.get("vehicle") == name and it["type"].endswith("started")
        ]
        found = [it["id"].split("-")[0] for it in own]
        # A halt on a learned road is an odd pace too.
        is_whole = set(found) - {"pace"} == owed and all(
            it["id"] in board for it in own
        )
        print("ok   " if is_whole else "WRONG", name, found)
        is_right &= is_whole
    print(len(heard) - len(events), "messages were repeated")
    print(ask("GET", "/v1/nearby?vehicle=tailed")[1])
    verify = [CONVOY, "verify", "--triage", "--url", urls[0]]
    return subprocess.run(verify, check=False).returncode == 0 and is_right


def main() -> None:
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 9), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with tempfile.TemporaryDirectory() as folder:
        up = [CONVOY, "up", "--data", f"{folder}/cluster"]
        try:
            subprocess.run(
                [*up, "--port", str(PORT), "--clock-speed", str(SPEED)], check=True
            )
            prepare(Path(folder))
            drive(Path(folder))
            sys.exit(not check())
        finally:
            subprocess.run([*up, "--stop"], check=False)


if __name__ == "__main__":
    main()
