#!/usr/bin/env python3
"""The OpenAPI document lacks the 208 that a repeated write gets.

Each write is sent twice with one `Idempotency-Key`, and its status is looked up. With --control the second has another key.
"""

from clients_kit import *

cluster = Cluster(1)
paths = api(cluster, "GET", "/v1/openapi.json")["paths"]
outline = {"type": "Polygon", "coordinates": [[[13.4, 52.5], [13.41, 52.5], [13.41, 52.51], [13.4, 52.5]]]}
writes = [
    ("POST", "/v1/tags", [{"vehicle": "truck-7", "watched": True}]),
    ("POST", "/v1/mutes", {"vehicles": ["truck-7"], "duration_s": 60}),
    ("PUT", "/v1/zones/{name}", outline),
    ("PUT", "/v1/priorities", {"watched": 60}),
]
missing = []
for number, (method, path, body) in enumerate(writes):
    for attempt in range(2):
        headers = {"Content-Type": "application/json", "Idempotency-Key": f"key-{number}-{attempt * CONTROL}"}
        code, _ = cluster.request(method, path.format(name="depot"), json.dumps(body), headers)
        need(200 <= code < 300, f"{path}: {code}")
        if not {str(code), "2XX", "default"} & set(paths[path][method.lower()]["responses"]):
            missing.append(f"{code} of {method} {path}")
verdict(missing, f"the document lacks {missing}")
