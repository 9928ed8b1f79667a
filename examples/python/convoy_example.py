"""Sends positions to a convoy cluster and follows its alerts, with only the standard library.

    python3 convoy_example.py http://127.0.0.1:7700 [MORE_URLS...]

It drives five trucks down a road and prints the alert about them, which with the default settings
comes after about four minutes. Set CONVOY_TOKEN and CONVOY_CA if the cluster needs them.
"""

import http.client
import json
import os
import random
import ssl
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from typing import Any, TypedDict

RETRYABLE = {408, 429, 502, 503, 504}
WAIT_S = 5


class Position(TypedDict):
    vehicle: str
    time: float
    lat: float
    lon: float


class Refusal(TypedDict):
    index: int
    status: str
    reason: str


class Convoy:
    def __init__(
        self, urls: list[str], token: str | None = None, ca: str | None = None
    ) -> None:
        self._urls = urls
        self._node = 0
        self._token = token
        self._tls = ssl.create_default_context(cafile=ca)

    def request(self, path: str, body: object = None) -> Any:
        """Tries one node after another until one answers or refuses for good."""
        data = None if body is None else json.dumps(body).encode()
        while True:
            node = self._node
            url = self._urls[node].rstrip("/") + path
            request = urllib.request.Request(
                url, data, {"Content-Type": "application/json"}
            )
            if self._token:
                request.add_unredirected_header(
                    "Authorization", f"Bearer {self._token}"
                )
            pause_s = 0.2
            try:
                with urllib.request.urlopen(
                    request, timeout=2 * WAIT_S, context=self._tls
                ) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as error:
                if error.code not in RETRYABLE:
                    raise RuntimeError(
                        f"{url}: {error.code} {error.read()!r}"
                    ) from error
                pause_s = float(error.headers.get("Retry-After", pause_s))
            except (OSError, http.client.HTTPException) as error:
                print(f"{url}: {error}; trying again", file=sys.stderr)
            # Another thread may have moved on from this node already.
            if self._node == node:
                self._node = (node + 1) % len(self._urls)
            time.sleep(pause_s * random.uniform(1.0, 1.5))

    def send(self, positions: list[Position]) -> list[tuple[Position, Refusal]]:
        """Returns once each position is saved or refused for good, and lists the refused.

        Sending a position twice is safe, so whatever is in doubt is sent again, unchanged.
        """
        refused = []
        while positions:
            again = []
            for refusal in self.request("/v1/positions", positions)["refused"]:
                position = positions[refusal["index"]]
                if refusal["status"] == "retry":
                    again.append(position)
                else:
                    refused.append((position, refusal))
            positions = again
            if again:
                time.sleep(random.uniform(0.2, 0.5))
        return refused

    def alerts(self, after: str = "now") -> Iterator[dict[str, Any]]:
        """Yields each event once, in order. To resume later, pass the last one's "SLICE.INDEX"."""
        wait_s = (
            0  # The first answer turns "now" into a cursor, which a retry cannot move.
        )
        while True:
            page = self.request(f"/v1/alerts?after={after}&wait={wait_s}")
            yield from page["events"]
            after, wait_s = page["next"], WAIT_S


def drive(convoy: Convoy, trucks: list[str]) -> None:
    """Reports the trucks every 5 s, as they go north at 20 m/s, 11 m apart."""
    charter = convoy.request("/v1/status")["charter"]
    # Only demos and tests have a fast clock. Otherwise, now_s is just time.time().
    origin_s, speed = charter["clock_origin_ms"] / 1000, charter["clock_speed"]
    began = time.time()
    while True:
        now_s = round(origin_s + (time.time() - origin_s) * speed, 3)
        lat = 52.0 + (time.time() - began) * speed * 0.00018
        positions = [
            Position(vehicle=truck, time=now_s, lat=lat + place * 0.0001, lon=13.0)
            for place, truck in enumerate(trucks)
        ]
        for position, refusal in convoy.send(positions):
            print(f"{position['vehicle']}: {refusal['reason']}", file=sys.stderr)
        time.sleep(5 / speed)


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    convoy = Convoy(
        sys.argv[1:], os.environ.get("CONVOY_TOKEN"), os.environ.get("CONVOY_CA")
    )
    trucks = [f"example-{os.getpid()}-{number}" for number in range(5)]
    threading.Thread(target=drive, args=(convoy, trucks), daemon=True).start()
    for event in convoy.alerts():
        if event["type"] == "group.started" and trucks[0] in event["vehicles"]:
            print(json.dumps(event))
            return


if __name__ == "__main__":
    main()
