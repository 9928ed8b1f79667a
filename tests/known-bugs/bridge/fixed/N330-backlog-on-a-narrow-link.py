#!/usr/bin/env python3
"""Behind a link of 20 Mbit/s, a Kafka bridge with a backlog of 35 MB reads nothing at all, not even new positions.

32 partitions have 1.1 MB each, which the link carries in 14 s. The bridge asks for all in one fetch, gives up after 10 s
though bytes are coming, and asks for the same again. With --control the link has 40 Mbit/s. $WAIT_S (60) is the wait.
"""

from connectors_kit import *

BYTES_A_SECOND = 5e6 if CONTROL else 2.5e6


class Paced:
    """Each connection gets the whole rate, which is kinder than a real link."""

    def __init__(self, outlet):
        self.outlet, self.transport, self.close = outlet, outlet.transport, outlet.close

    def write(self, data):
        self.data = data

    async def drain(self):
        began = time.time()
        for at in range(0, len(self.data), 1 << 16):
            await asyncio.sleep(began + at / BYTES_A_SECOND - time.time())
            self.outlet.write(self.data[at : at + (1 << 16)])
            await self.outlet.drain()


class FarKafka(Kafka):
    async def serve(self, i, inlet, outlet):
        await super().serve(i, inlet, Paced(outlet))


cluster, kafka, then_ms = Cluster(), FarKafka({"positions": 32}), int(T0 - 900) * 1000
writer = producer(kafka, **{"batch.size": 50000})
for number in range(32):
    for at in range(15000):
        fix = {"vehicle": f"old{number}", "time": then_ms + at, "lat": 50.1, "lon": 8.1}
        writer.produce("positions", json.dumps(fix), partition=number, timestamp=then_ms)
    writer.flush()
bridge, fleet, witness = kafka_bridge("bridge", kafka, cluster, "--topic", "positions"), Fleet(kafka), Witness(kafka)
until(int(os.environ.get("WAIT_S", 60)), lambda: min(kafka.committed("convoy", "positions")) >= 15000)
sent = fleet.stop()
need(until(20, lambda: len(witness.seen) >= 480000 + len(sent)), "librdkafka does not get every record either")
time.sleep(3)
stored = cluster.stored("--late")
log(said("bridge")[-500:])
verdict(
    sent.keys() - stored,
    f"librdkafka has read all; the bridge has stored {len(sent.keys() & stored)} of {len(sent)} "
    f"new positions, and {len(stored - sent.keys())} of 480000 old ones",
)
