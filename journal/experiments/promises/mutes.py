"""Makes and deletes mutes amid faults, repeating each write under one key, and checks what is left."""

import json
import random
import time
import uuid
from collections import Counter

from cluster import Cluster, background
from verdicts import Verdicts


class Mutes:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.running = cluster, True
        # For each note, how many mutes may have it in the end.
        self.allowed: dict[str, tuple[int, ...]] = {}
        self.problems: list[str] = []
        self.thread = background(self.write_on)

    def write(self, method: str, path: str, body: bytes | None = None) -> bytes | None:
        headers = {
            "Content-Type": "application/json",
            "Idempotency-Key": uuid.uuid4().hex,
        }
        # A key holds for ten of the cluster's minutes.
        deadline = self.cluster.now() + 400_000
        while self.running and self.cluster.now() < deadline:
            answer = self.cluster.ask(
                random.choice(self.cluster.members), path, method, body, headers, 1
            )
            if 200 <= answer.status < 300:
                return answer.body
            if answer.status not in (-1, 0, 429, 503):
                self.problems.append(f"{time.time()} {method} {path}: {answer}")
                return None
            time.sleep(0.1)
        return None

    def write_on(self) -> None:
        while self.running:
            time.sleep(0.4)
            note = uuid.uuid4().hex
            mute = {"vehicles": [note], "duration_s": 86_400, "note": note}
            made = self.write("POST", "/v1/mutes", json.dumps(mute).encode())
            self.allowed[note] = (0, 1) if made is None else (1,)
            if made and random.random() < 0.5:
                deleted = self.write("DELETE", f"/v1/mutes/{json.loads(made)['id']}")
                self.allowed[note] = (0, 1) if deleted is None else (0,)

    def check(self, verdicts: Verdicts) -> None:
        self.running = False
        self.thread.join()
        time.sleep(2)
        verdicts.expect_none("Kept", 0, self.problems)
        for node in self.cluster.healthy():
            counts = Counter(
                it["note"] for it in self.cluster.get("/v1/mutes", node)["mutes"]
            )
            for note, allowed in self.allowed.items():
                verdicts.expect(
                    "Kept",
                    counts[note] in allowed,
                    "a mute is lost, doubled or back",
                    node,
                    note,
                    counts[note],
                    allowed,
                )
