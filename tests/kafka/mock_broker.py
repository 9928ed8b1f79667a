"""librdkafka's mock broker, which rebalances a group when a member dies. tansu does not.

A relay mends three faults of the mock's own. Its refusal of a newer ApiVersions is malformed, it
offers versions of the group's requests at which it hangs up, and it refuses a member whose
SyncGroup comes after the leader's.
"""

import asyncio
import re
import struct
import threading

from confluent_kafka import Producer

PARTITIONS = 4
OFFSET_COMMIT, SYNC_GROUP, API_VERSIONS = 8, 14, 18
UNSUPPORTED_VERSION = 35
# Of JoinGroup, Heartbeat, LeaveGroup and SyncGroup.
VERSIONS_MAX = {11: 5, 12: 3, 13: 3, 14: 3}


async def read_frame(inlet: asyncio.StreamReader) -> bytes:
    return await inlet.readexactly(int.from_bytes(await inlet.readexactly(4), "big"))


def frame(message: bytes) -> bytes:
    return struct.pack(">i", len(message)) + message


def with_fewer_versions(answer: bytes) -> bytes:
    end = 10 + 6 * int.from_bytes(answer[6:10], "big")
    ranges = (
        struct.pack(">hhh", key, low, min(high, VERSIONS_MAX.get(key, high)))
        for key, low, high in struct.iter_unpack(">hhh", answer[10:end])
    )
    return answer[:10] + b"".join(ranges) + answer[end:]


class MockBroker:
    def __init__(self, port: int, topics: list[str]) -> None:
        self.owner = Producer({"test.mock.num.brokers": 1, "log_level": 0})
        for topic in topics:
            (inner,) = self.owner.list_topics(topic).brokers.values()
        self.port, self.inner_port = port, inner.port
        # The members that have committed an offset of the topic `positions`.
        self.committers: set[bytes] = set()
        self.groups_share_a_connection = False
        self.syncing: set[bytes] = set()
        # The event loop alone would not keep them alive.
        self.relays: list[object] = []
        threading.Thread(target=asyncio.run, args=[self.serve()], daemon=True).start()

    async def serve(self) -> None:
        server = await asyncio.start_server(self.relay, "127.0.0.1", self.port)
        await server.serve_forever()

    async def put_leader_last(self, members: list[bytes]) -> None:
        """A SyncGroup names its sender, and the leader's then names everybody."""
        self.syncing.update(members[:1])
        if len(members) > 1:
            for _ in range(200):
                have_come = self.syncing.issuperset(members)
                await asyncio.sleep(0.005)
                if have_come:
                    break
            self.syncing.difference_update(members)

    async def relay(
        self, inlet: asyncio.StreamReader, outlet: asyncio.StreamWriter
    ) -> None:
        back, forth = await asyncio.open_connection("127.0.0.1", self.inner_port)
        self.relays.append(asyncio.current_task())
        ports = (self.inner_port, self.port)
        inner, outer = (b"127.0.0.1" + struct.pack(">i", it) for it in ports)
        groups = set()
        try:
            while request := await read_frame(inlet):
                key, version, number = struct.unpack_from(">hhi", request)
                if key == API_VERSIONS and version > 2:
                    refusal = (number, UNSUPPORTED_VERSION, 1, API_VERSIONS, 0, 2)
                    outlet.write(frame(struct.pack(">ihihhh", *refusal)))
                    continue
                members = re.findall(rb"0x[0-9a-f]{8,}", request)
                if key == OFFSET_COMMIT and b"positions" in request:
                    self.committers.update(members)
                if key == SYNC_GROUP:
                    groups.add(b".alerts" in request)
                    self.groups_share_a_connection |= len(groups) > 1
                    await self.put_leader_last(members)
                forth.write(frame(request))
                answer = (await read_frame(back)).replace(inner, outer)
                if key == API_VERSIONS:
                    answer = with_fewer_versions(answer)
                outlet.write(frame(answer))
        except (asyncio.IncompleteReadError, ConnectionError):
            outlet.close()
            forth.close()
