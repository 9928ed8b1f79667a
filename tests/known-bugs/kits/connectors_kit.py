"""Nodes, bridges, a load, and a small Kafka cluster, for the scripts beside it.

The binary is $CONVOY. Node i serves on $PORT+i and its peers on $PORT+20+i; Kafka's broker i is on $PORT+40+i.
The Kafka cluster speaks the real protocol, with leader epochs and the classic group protocol. Scripts run a
librdkafka consumer beside the bridge as a witness, so a fault of this cluster cannot pass for one of the bridge.
"""

import asyncio, atexit, bisect, csv, http.client, io, json, os, shutil, signal, socket, ssl, struct
import subprocess, sys, tempfile, threading, time, traceback, uuid

from clients_kit import *


# ---- Kafka ----


def varint(number):
    number, out = (number << 1) ^ (number >> 63), bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out) + bytes([number])


class In:
    def __init__(self, data):
        self.data, self.at = data, 0

    def __call__(self, form):
        values = struct.unpack_from(">" + form, self.data, self.at)
        self.at += struct.calcsize(">" + form)
        return values if len(values) > 1 else values[0]

    def take(self, size):
        self.at += max(size, 0)
        return None if size < 0 else self.data[self.at - size : self.at]

    def text(self):
        value = self.take(self("h"))
        return None if value is None else value.decode()

    def blob(self):
        return self.take(self("i"))

    def many(self, one):
        count = self("i")
        return None if count < 0 else [one() for _ in range(count)]

    def topics(self, one):
        return self.many(lambda: (self.text(), self.many(one)))


def P(form, *values):
    return struct.pack(">" + form, *values)


def S(text):
    return P("h", -1) if text is None else P("h", len(text.encode())) + text.encode()


def B(data):
    return P("i", len(data)) + data


def A(items):
    items = list(items)
    return P("i", len(items)) + b"".join(items)


class Partition:
    def __init__(self, leader):
        self.leader, self.epoch, self.start, self.end = leader, 0, 0, 0
        self.batches, self.ends, self.epoch_starts = [], [], {0: 0}

    def elect(self, leader):
        self.leader, self.epoch = leader, self.epoch + 1
        self.epoch_starts[self.epoch] = self.end

    def append(self, data):
        first = self.end
        while data:
            size = 12 + struct.unpack_from(">i", data, 8)[0]
            self.batches.append(P("q", self.end) + data[8:12] + P("i", self.epoch) + data[16:size])
            self.end += struct.unpack_from(">i", data, 23)[0] + 1
            self.ends.append(self.end)
            data = data[size:]
        return first


class Group:
    def __init__(self):
        self.epochs = {}
        self.state, self.generation, self.leader = "stable", 0, None
        self.members, self.offsets, self.assigned = {}, {}, {}


class Kafka:
    """Brokers that all hold every partition. `down(i)` closes one's port and connections, as its death does."""

    VERSIONS = {0: 7, 1: 11, 2: 5, 3: 7, 8: 7, 9: 5, 10: 2, 11: 5, 12: 3, 13: 3, 14: 3, 18: 3, 22: 1, 23: 2}

    def __init__(self, topics, brokers=1):
        self.all, self.live, self.coordinator = list(range(brokers)), list(range(brokers)), 0
        self.topics = {name: [] for name in topics}
        for name, count in topics.items():
            self.grow(name, count)
        self.groups, self.servers, self.links, self.hung, self.requests = {}, {}, {}, set(), []
        self.message_bytes_max, self.producers, self.tasks = 1048588, 0, set()
        self.bootstrap = ",".join(f"127.0.0.1:{PORT + 40 + i}" for i in self.all)
        self.loop = asyncio.new_event_loop()
        background(self.loop.run_forever)
        for i in self.all:
            self.up(i)
        self.ticker = asyncio.run_coroutine_threadsafe(self.tick(), self.loop)

    def grow(self, topic, count):
        """As `kafka-topics --alter --partitions COUNT`."""
        have = self.topics[topic]
        have += [Partition(self.live[it % len(self.live)]) for it in range(len(have), count)]

    def call(self, work):
        return asyncio.run_coroutine_threadsafe(work(), self.loop).result()

    def up(self, i):
        async def work():
            self.links[i] = set()
            self.servers[i] = await asyncio.start_server(lambda *it: self.serve(i, *it), "127.0.0.1", PORT + 40 + i)
            self.live = sorted({*self.live, i})

        self.call(work)

    def down(self, i):
        async def work():
            self.servers.pop(i).close()
            for link in list(self.links[i]):
                link.transport.abort()

        self.call(work)

    def fence(self, i):
        """What Kafka's controller does about a dead broker: others take its partitions and groups."""

        async def work():
            self.live.remove(i)
            for partitions in self.topics.values():
                for number, it in enumerate(partitions):
                    if it.leader == i:
                        it.elect(self.live[number % len(self.live)])
            if self.coordinator == i:
                self.coordinator = self.live[0]
                for group in self.groups.values():
                    for member in group.members.values():
                        member["heard"] = time.time()

        self.call(work)

    def cut_back(self, topic, number, end):
        """Leaves a partition only its batches before `end`, as when a replica that is behind is elected."""

        async def work():
            it = self.topics[topic][number]
            kept = bisect.bisect_right(it.ends, end)
            del it.batches[kept:], it.ends[kept:]
            it.end = it.ends[-1] if it.ends else 0

        self.call(work)

    def committed(self, group, topic):
        offsets = self.groups.get(group, Group()).offsets
        return [offsets.get((topic, it), -1) for it in range(len(self.topics[topic]))]

    def ends(self, topic):
        return [it.end for it in self.topics[topic]]

    async def tick(self):
        while True:
            await asyncio.sleep(0.05)
            if self.coordinator in self.hung or self.coordinator not in self.servers:
                continue
            for group in self.groups.values():
                for name, it in list(group.members.items()):
                    if not it["join"] and time.time() > it["heard"] + it["session"]:
                        del group.members[name]
                        group.state = "joining"
                if group.state == "joining" and group.members and all(it["join"] for it in group.members.values()):
                    group.state, group.generation, group.assigned = "syncing", group.generation + 1, {}
                    group.leader = group.leader if group.leader in group.members else next(iter(group.members))
                    protocol = next(iter(group.members[group.leader]["protocols"]))
                    everybody = [S(name) + S(None) + B(it["protocols"][protocol]) for name, it in group.members.items()]
                    for name, it in group.members.items():
                        it["join"].set_result(
                            P("ihi", 0, 0, group.generation)
                            + S(protocol)
                            + S(group.leader)
                            + S(name)
                            + A(everybody if name == group.leader else [])
                        )
                        it["join"], it["heard"] = None, time.time()

    async def serve(self, i, inlet, outlet):
        self.links[i].add(outlet)
        self.tasks.add(asyncio.current_task())
        try:
            while True:
                r = In(await inlet.readexactly(int.from_bytes(await inlet.readexactly(4), "big")))
                while i in self.hung:
                    await asyncio.sleep(0.05)
                (key, version, number), client = r("hhi"), r.text()
                self.requests.append((time.time(), i, key, client))
                answer = await getattr(self, f"api{key}")(i, version, r)
                outlet.write(B(P("i", number) + answer))
                await outlet.drain()
        except (asyncio.IncompleteReadError, ConnectionError):
            outlet.close()
        except Exception:
            crashed(*sys.exc_info())
        self.links[i].discard(outlet)

    def find(self, i, topic, number, epoch=-1):
        partitions = self.topics.get(topic, [])
        if number >= len(partitions):
            return 3, None
        it = partitions[number]
        return (74 if 0 <= epoch < it.epoch else 75 if epoch > it.epoch else 6 if it.leader != i else 0), it

    async def api18(self, i, version, r):  # ApiVersions
        if version == 3:
            ranges = b"".join(P("hhhb", key, 0, high, 0) for key, high in self.VERSIONS.items())
            return P("hb", 0, len(self.VERSIONS) + 1) + ranges + P("ib", 0, 0)
        ranges = A(P("hhh", key, 0, high) for key, high in self.VERSIONS.items())
        return P("h", 35 if version > 3 else 0) + ranges + (P("i", 0) if version in (1, 2) else b"")

    async def api3(self, i, version, r):  # Metadata
        names = r.many(r.text)
        ids = lambda them: A(P("i", it) for it in them)
        topic = lambda name: (
            P("h", 0 if name in self.topics else 3)
            + S(name)
            + b"\0"
            + A(
                P("hiii", 0, number, it.leader, it.epoch) + ids(self.all) + ids(self.live) + ids({*self.all} - {*self.live})
                for number, it in enumerate(self.topics.get(name, []))
            )
        )
        brokers = A(P("i", it) + S("127.0.0.1") + P("i", PORT + 40 + it) + S(None) for it in self.live)
        return P("i", 0) + brokers + S("cluster") + P("i", self.live[0]) + A(map(topic, self.topics if names is None else names))

    async def api22(self, i, version, r):  # InitProducerId
        self.producers += 1
        return P("ihqh", 0, 0, self.producers, 0)

    async def api0(self, i, version, r):  # Produce
        r.text(), r("hi")

        def one(topic, number, data):
            error, it = self.find(i, topic, number)
            error = error or (10 if len(data) > self.message_bytes_max else 0)
            return P("ihqqq", number, error, -1 if error else it.append(data), -1, 0)

        asked = r.topics(lambda: (r("i"), r.blob()))
        return A(S(topic) + A(one(topic, *it) for it in parts) for topic, parts in asked) + P("i", 0)

    async def api1(self, i, version, r):  # Fetch, without sessions
        _, wait_ms, _, total_max, *_ = r("iiiibii")
        asked, end, found = r.topics(lambda: r("iiqqi")), time.time() + wait_ms / 1000, []

        def one(topic, number, epoch, offset, _, bytes_max):
            error, it = self.find(i, topic, number, epoch)
            error = error or (0 if it.start <= offset <= it.end else 1)
            if error:
                found.append(1)
                return P("ihqqqiii", number, error, -1, -1, -1, 0, -1, 0)
            data, size = [], 0
            for at in range(bisect.bisect_right(it.ends, offset), len(it.batches)):
                # As in Kafka, only an answer's first batch may pass the limits.
                if (data or found) and size + len(it.batches[at]) > min(bytes_max, total_max - sum(found)):
                    break
                data.append(it.batches[at])
                size += len(data[-1])
            found.extend(map(len, data))
            return P("ihqqqii", number, 0, it.end, it.end, it.start, 0, -1) + B(b"".join(data))

        while True:
            answer = P("ihi", 0, 0, 0) + A(S(topic) + A(one(topic, *it) for it in parts) for topic, parts in asked)
            if found or time.time() >= end:
                return answer
            await asyncio.sleep(0.02)

    async def api2(self, i, version, r):  # ListOffsets, to the batch
        r("ib")

        def one(topic, number, epoch, stamp):
            error, it = self.find(i, topic, number, epoch)
            if error:
                return P("ihqqi", number, error, -1, -1, -1)
            newer = (b for b in it.batches if struct.unpack_from(">q", b, 35)[0] >= stamp)
            offset = it.end if stamp == -1 else it.start if stamp == -2 else struct.unpack_from(">q", next(newer, P("q", -1)))[0]
            return P("ihqqi", number, 0, -1, offset, it.epoch)

        asked = r.topics(lambda: r("iiq"))
        return P("i", 0) + A(S(topic) + A(one(topic, *it) for it in parts) for topic, parts in asked)

    async def api23(self, i, version, r):  # OffsetForLeaderEpoch
        def one(topic, number, current, epoch):
            error, it = self.find(i, topic, number, current)
            return P("hiiq", error, number, -1 if error else epoch, -1 if error else it.epoch_starts.get(epoch + 1, it.end))

        asked = r.topics(lambda: r("iii"))
        return P("i", 0) + A(S(topic) + A(one(topic, *it) for it in parts) for topic, parts in asked)

    async def api10(self, i, version, r):  # FindCoordinator
        return P("ih", 0, 0) + S(None) + P("i", self.coordinator) + S("127.0.0.1") + P("i", PORT + 40 + self.coordinator)

    async def api11(self, i, version, r):  # JoinGroup
        group, (session_ms, _), name = self.groups.setdefault(r.text(), Group()), r("ii"), r.text()
        r.text(), r.text()
        if i != self.coordinator or not name:
            new = "" if i != self.coordinator else str(uuid.uuid4())
            return P("ihi", 0, 79 if new else 16, -1) + S("") + S("") + S(new) + A([])
        joined = self.loop.create_future()
        protocols = dict(r.many(lambda: (r.text(), r.blob())))
        group.members[name] = {"protocols": protocols, "session": session_ms / 1000, "heard": time.time(), "join": joined}
        group.state = "joining"
        return await joined

    def member(self, i, r):
        group, generation, name, _ = self.groups.setdefault(r.text(), Group()), r("i"), r.text(), r.text()
        error = 16 if i != self.coordinator else 25 if name not in group.members else 22 if generation != group.generation else 0
        if not error:
            group.members[name]["heard"] = time.time()
        return error, group, name

    async def api14(self, i, version, r):  # SyncGroup
        error, group, name = self.member(i, r)
        if not error and group.state == "syncing" and name == group.leader:
            group.assigned, group.state = dict(r.many(lambda: (r.text(), r.blob()))), "stable"
        while not error and group.state == "syncing":
            await asyncio.sleep(0.005)
        error = error or (27 if group.state != "stable" else 0)
        return P("ih", 0, error) + B(b"" if error else group.assigned.get(name, b""))

    async def api12(self, i, version, r):  # Heartbeat
        error, group, _ = self.member(i, r)
        return P("ih", 0, error or (27 if group.state == "joining" else 0))

    async def api13(self, i, version, r):  # LeaveGroup
        group = self.groups.setdefault(r.text(), Group())
        names = r.many(lambda: (r.text(), r.text())[0]) if version >= 3 else [r.text()]
        for name in names:
            if group.members.pop(name, None):
                group.state = "joining"
        return P("ih", 0, 0) + (A(S(it) + S(None) + P("h", 0) for it in names) if version >= 3 else b"")

    async def api8(self, i, version, r):  # OffsetCommit
        error, group, _ = self.member(i, r)
        error = error or (27 if group.state == "syncing" else 0)
        asked = r.topics(lambda: (*r("iqi"), r.text()))
        if not error:
            group.offsets.update({(topic, it[0]): it[1] for topic, parts in asked for it in parts})
            group.epochs.update({(topic, it[0]): it[2] for topic, parts in asked for it in parts})
        return P("i", 0) + A(S(topic) + A(P("ih", it[0], error) for it in parts) for topic, parts in asked)

    async def api9(self, i, version, r):  # OffsetFetch
        group, asked = self.groups.setdefault(r.text(), Group()), r.topics(lambda: r("i"))
        if i != self.coordinator:
            return P("iih", 0, 0, 16)
        one = lambda *key: P("iqi", key[1], group.offsets.get(key, -1), group.epochs.get(key, -1)) + S("") + P("h", 0)
        return P("i", 0) + A(S(topic) + A(one(topic, it) for it in parts) for topic, parts in asked) + P("h", 0)


def kafka_bridge(name, kafka, cluster, *flags, **variables):
    return spawn(
        name,
        CONVOY,
        "bridge",
        "--broker",
        "kafka://" + kafka.bootstrap,
        "--group",
        "convoy",
        "--url",
        cluster.urls,
        *flags,
        **variables,
    )


def producer(kafka, **settings):
    from confluent_kafka import Producer

    return Producer(
        {"bootstrap.servers": kafka.bootstrap, "log_level": 0, "linger.ms": 20, "topic.metadata.refresh.interval.ms": 3000}
        | settings
    )


class Fleet:
    """Each vehicle writes a position to the topic once a second. `sent` has those that Kafka confirmed, with their partition."""

    def __init__(self, kafka, topic="positions", vehicles=60):
        self.sent, self.stopping = {}, threading.Event()
        self.thread = background(self.run, producer(kafka), topic, vehicles)

    def run(self, writer, topic, vehicles):
        while not self.stopping.wait(1):
            now_ms = int(time.time() * 1000)
            for number in range(vehicles):
                fix = {"vehicle": f"t{number}", "time": now_ms, "lat": 50 + number / 100, "lon": 8}
                done = lambda error, it, key=(fix["vehicle"], now_ms): error or self.sent.update({key: it.partition()})
                writer.produce(topic, json.dumps(fix), fix["vehicle"], on_delivery=done)
            writer.poll(0)
        writer.flush(20)

    def stop(self):
        self.stopping.set()
        self.thread.join()
        return self.sent


class Witness:
    """A librdkafka consumer in a group of its own. `seen` has each value that it read, and when."""

    def __init__(self, kafka, topic="positions", **settings):
        from confluent_kafka import Consumer

        self.seen = []
        consumer = Consumer(
            {
                "bootstrap.servers": kafka.bootstrap,
                "group.id": "witness-" + topic,
                "log_level": 0,
                "auto.offset.reset": "earliest",
            }
            | settings
        )
        consumer.subscribe([topic])

        def run():
            while True:
                record = consumer.poll(0.2)
                if record is not None and not record.error():
                    self.seen.append((json.loads(record.value()), time.time()))

        background(run)

    def fixes(self):
        return {(it["vehicle"], it["time"]) for it, _ in list(self.seen)}

    def slowest_s(self):
        return max(at - it["time"] / 1000 for it, at in list(self.seen))
