#!/usr/bin/env python3
"""An import of tags for 1.5 million random IDs, with 500 owners and 20 cargoes, gets 429 partway.

With --control it has 200,000.
"""

import random

from clients_kit import *

cluster, ids = Cluster(1), random.Random(1)
row = lambda: f"{uuid.UUID(int=ids.getrandbits(128))},owner-{ids.randrange(500)},cargo-{ids.randrange(20)}\n"
rows = [row() for _ in range(200_000 if CONTROL else 1_500_000)]
code, text = cluster.request(
    "POST", "/v1/tags", "vehicle,owner,cargo\n" + "".join(rows), {"Content-Type": "text/csv"}, timeout=300
)
need(code in (200, 429), f"{code} {text[:300]}")
verdict(code == 429, f"the import got {code}: {text[:200]}")
