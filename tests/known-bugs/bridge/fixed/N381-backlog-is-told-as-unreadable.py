#!/usr/bin/env python3
"""A Kafka bridge says `cannot read` of partitions that only wait for their turn in a backlog.

Each fetch takes 0.8 s and is filled by two of 48 partitions. With --control it takes no time.
"""

from connectors_kit import *


class FarKafka(Kafka):
    async def api1(self, i, version, r):
        await asyncio.sleep(0 if CONTROL else 0.8)
        return await super().api1(i, version, r)


cluster, kafka = Cluster(), FarKafka({"positions": 48})
writer = producer(kafka, **{"batch.size": 50000})
for number in range(48):
    for at in range(200):
        fix = {"vehicle": f"t{number}", "time": int(T0 - 900) + at, "lat": 50.1, "lon": 8.1, "note": "x" * 10000}
        writer.produce("positions", json.dumps(fix), partition=number)
    writer.flush()
kafka_bridge("bridge", kafka, cluster, "--topic", "positions")
need(until(100, lambda: min(kafka.committed("convoy", "positions")) == 200), "the backlog is not read")
verdict("cannot read" in said("bridge"), said("bridge").splitlines()[-1][:200])
