"""The Kafka bridge under faults. Run it with scripts/check-kafka."""

import argparse
import asyncio
import atexit
import http.server
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time

import mock_broker
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

parser = argparse.ArgumentParser()
parser.add_argument("port", type=int)
parser.add_argument(
    "--vehicles", type=int, default=1000, help="each reports once a second"
)
parser.add_argument("--stop-s", type=int, default=30, help="how long no bridge runs")
parser.add_argument(
    "--mock", action="store_true", help="check takeovers, without tansu"
)
ARGS = parser.parse_args()
CONVOY, PORT = os.environ["CONVOY"], ARGS.port
BROKER = f"127.0.0.1:{PORT + 60}"
URLS = ",".join(f"http://127.0.0.1:{PORT + node}" for node in range(3))
PARTITIONS = {"positions": 6, "alerts": 3, "dead": 1, "backlog": 1}
BACKLOG = 30_000
FOLDER = tempfile.TemporaryDirectory()
os.chdir(FOLDER.name)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def spawn(log, command, **variables):
    with open(f"{log}.log", "w") as file:
        child = subprocess.Popen(
            command.split(), stdout=file, stderr=file, env=os.environ | variables
        )
    atexit.register(kill, child)
    return child


def kill(child):
    child.kill()
    child.wait()


def said(log):
    with open(f"{log}.log") as file:
        return file.read()


def until(what, test, seconds=120):
    began, what = time.time(), f"{what} (mock)" if ARGS.mock else what
    while not test():
        if time.time() > began + seconds:
            subprocess.run("tail -n 12 b*.log | cut -c 1-400", shell=True, check=False)
            sys.exit(f"FAILED: {what}")
        time.sleep(0.3)
    print(f"{time.time() - began:5.1f} s: {what}", flush=True)


def convoy(command):
    words = [CONVOY, *command.split(), "--url", URLS]
    return subprocess.run(
        words, check=True, capture_output=True, text=True
    ).stdout.splitlines()


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def start_broker(flags="", advertised=BROKER):
    urls = f"--listener-url tcp://{BROKER} --advertised-listener-url tcp://{advertised}"
    child = spawn(
        "broker", f"tansu broker {urls} --storage-engine sqlite://kafka.db {flags}"
    )
    until("the broker listens", lambda: listens(PORT + 60))
    return child


def start_node(node):
    peers = [f"127.0.0.1:{PORT + 50 + it}" for it in range(3)]
    return spawn(
        f"node{node}",
        f"{CONVOY} node --data node{node} --listen 127.0.0.1:{PORT + node} --machine m{node} "
        f"--peer-listen {peers[node]} --seeds {','.join(peers)} --cores 2 --memory 2GiB "
        "--slice-ms 2000 --duration-ms 8000 --warning-slices 0 --rejudge-slices 0 --lateness-ms 20000",
        CONVOY_AUTO_INIT="true",
    )


def start_bridge(name, broker=f"kafka://{BROKER}", **variables):
    topics = "--topic positions --dead-letters dead --alerts-topic alerts"
    return spawn(
        f"bridge-{name}",
        f"{CONVOY} bridge --url {URLS} --broker {broker} --group g {topics}",
        **variables,
    )


class Fleet(threading.Thread):
    """Convoys of five that form and break up, and in each second two records that must be refused."""

    def __init__(self):
        super().__init__(daemon=True)
        self.good, self.bad, self.stopping = set(), set(), threading.Event()
        self.in_convoys = 100
        self.start()

    def run(self):
        settings = {"bootstrap.servers": BROKER, "log_level": 0, "linger.ms": 100}
        producer = Producer(settings | {"reconnect.backoff.max.ms": 500})

        def note_bad(error, it):
            if not error:
                self.bad.add((it.partition(), it.offset()))

        def note_good(error, it):
            if not error:
                fix = json.loads(it.value())
                self.good.add((fix["vehicle"], fix["time"]))

        second, began = 0, time.time()
        while not self.stopping.wait(began + second - time.time()):
            now = f"{began + second:.3f}"
            for number in range(ARGS.vehicles):
                gap = (
                    0.0001
                    if (second + number // 5) % 40 < 30 and number < self.in_convoys
                    else 0.0012
                )
                lat, lon = (
                    40 + number // 5 * 0.002,
                    8 + second * 0.0002 + number % 5 * gap,
                )
                fix = {"vehicle": f"t{number}", "time": now, "lat": lat, "lon": lon}
                producer.produce(
                    "positions", json.dumps(fix), fix["vehicle"], on_delivery=note_good
                )
            for bad in ("online", json.dumps(fix | {"time": int(began) + 86400})):
                producer.produce("positions", bad, on_delivery=note_bad)
            producer.poll(0)
            second += 1
        producer.flush(60)


def read_topic(topic):
    """Each partition's records, in order."""
    settings = {"bootstrap.servers": BROKER, "group.id": "check", "log_level": 0}
    consumer = Consumer(settings | {"enable.auto.commit": False})
    consumer.assign([TopicPartition(topic, it, 0) for it in range(PARTITIONS[topic])])
    records = []
    while (record := consumer.poll(3)) is not None:
        records += [] if record.error() else [record]
    consumer.close()
    return records


def stored():
    rows = (line.split(",") for line in convoy("export --late")[1:])
    return {(row[0], row[1]) for row in rows}


def has_alerts(feed):
    """Whether the topic, without its repeats, has each incident's events in the feed's order."""
    wanted, found = {}, {}
    for line in feed:
        wanted.setdefault(json.loads(line)["id"], []).append(line)
    for record in read_topic("alerts"):
        found.setdefault(record.key().decode(), {})[record.value().decode()] = None
    return all(list(found.get(key, ()))[: len(it)] == it for key, it in wanted.items())


def start_two_bridges():
    first, fleet = start_bridge("a"), Fleet()
    until("one bridge writes alerts", lambda: "writing alerts" in said("bridge-a"))
    until("the topic has alerts", lambda: read_topic("alerts"))
    return [first, start_bridge("b")], fleet


def kill_with_a_node(bridge, nodes):
    """The bridge dies with rows in hand that no node has taken."""
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    time.sleep(3)
    kill(bridge)
    kill(nodes[0])
    for node in nodes[1:]:
        node.send_signal(signal.SIGCONT)
    nodes[0] = start_node(0)


def check_takeover(broker, nodes):
    bridges, fleet = start_two_bridges()
    until("both bridges have partitions", lambda: len(broker.committers) > 1)
    writer = int("writing alerts" in said("bridge-b"))
    kill_with_a_node(bridges.pop(writer), nodes)
    sent, told = fleet.good.copy(), len(convoy("alerts --triage"))
    # The first convoys may give no event for minutes.
    fleet.in_convoys += 25
    until("the survivor reads every partition", lambda: sent <= stored())
    until("there are further alerts", lambda: len(convoy("alerts --triage")) > told)
    feed = convoy("alerts --triage")
    until("the survivor writes them", lambda: has_alerts(feed))
    assert not broker.groups_share_a_connection

    broker.committers.clear()
    bridges.append(start_bridge("c"))
    until("a newcomer gets partitions", lambda: len(broker.committers) > 1)
    for bridge in bridges:
        bridge.terminate()
    assert [bridge.wait(10) for bridge in bridges] == [0, 0]
    check_nothing_is_missing(fleet)


def check_faults(broker, nodes):
    bridges, fleet = start_two_bridges()
    time.sleep(8)
    kill_with_a_node(bridges.pop(0), nodes)
    # tansu drops a dead member after 10 s, but rebalances only when another joins.
    time.sleep(12)
    bridges.append(start_bridge("c"))
    until(
        "alerts resume", lambda: "alerts, after" in said("bridge-b") + said("bridge-c")
    )
    time.sleep(5)

    kill(broker)
    time.sleep(3)
    broker, back = start_broker(), f"{time.time():.3f}"
    until(
        "positions flow again",
        lambda: any(
            it.split(",")[1] > back for it in convoy("export --late --vehicle t0")[1:]
        ),
    )
    # If both left, tansu could keep the second as the group's leader for ever.
    bridges[0].terminate()
    assert bridges[0].wait(10) == 0
    kill(bridges[1])
    time.sleep(ARGS.stop_s)
    check_nothing_is_missing(fleet)
    return broker


def check_nothing_is_missing(fleet):
    bridge = start_bridge("d")
    time.sleep(5)
    until("the fleet has driven a minute", lambda: len(fleet.bad) > 120)
    fleet.stopping.set()
    fleet.join()

    until(f"all {len(fleet.good)} positions are stored", lambda: fleet.good <= stored())

    def letters():
        lines = (json.loads(it.value()) for it in read_topic("dead"))
        return {(it["partition"], it["offset"]) for it in lines}

    until(
        f"all {len(fleet.bad)} bad records are dead letters",
        lambda: fleet.bad <= letters(),
    )
    feed = convoy("alerts --triage")
    assert (
        len(fleet.good) > 50 * ARGS.vehicles and len(fleet.bad) > 100 and len(feed) > 20
    )
    until(f"all {len(feed)} alerts are in order", lambda: has_alerts(feed))
    assert "alerts, after" in said("bridge-d")
    bridge.terminate()
    bridge.wait(10)
    print(said("bridge-d").splitlines()[-1])


class UnavailableNode(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(200 if self.path == "/healthz" else 503)
        self.end_headers()

    do_POST = do_GET


def check_backlog():
    """A new position overtakes old ones, and those outlast the bridge that skipped them."""
    producer = Producer({"bootstrap.servers": BROKER, "log_level": 0})

    def produce(vehicle, time_s):
        fix = {"vehicle": vehicle, "time": f"{time_s:.3f}", "lat": 1, "lon": 2}
        producer.produce("backlog", json.dumps(fix), timestamp=int(time_s * 1000))
        return vehicle, fix["time"]

    now = int(time.time())
    old = {produce(f"old{it % 4}", now - 9000 + it // 4) for it in range(BACKLOG)}
    assert producer.flush(120) == 0
    new = produce("new", time.time())
    assert producer.flush(120) == 0
    flags = f"--broker kafka://{BROKER} --group late --topic backlog"
    # This one's node stores nothing, so it must commit nothing.
    node = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 69), UnavailableNode)
    threading.Thread(target=node.serve_forever, daemon=True).start()
    lost = spawn(
        "bridge-e", f"{CONVOY} bridge --url http://127.0.0.1:{PORT + 69} {flags}"
    )
    until("a bridge skips the backlog", lambda: "old records" in said("bridge-e"))
    time.sleep(2)
    lost.terminate()
    lost.wait(10)
    bridge = spawn("bridge-f", f"{CONVOY} bridge --url {URLS} {flags}")
    until("the backlog is stored", lambda: old | {new} <= stored())
    assert "old records" in said("bridge-f")
    kill(bridge)


async def serve_tls():
    """tansu has no TLS of its own. This asks for the client's certificate too."""

    async def pipe(inlet, outlet):
        while data := await inlet.read(1 << 16):
            outlet.write(data)
        outlet.close()

    async def relay(inlet, outlet):
        back, forth = await asyncio.open_connection("127.0.0.1", PORT + 60)
        await asyncio.gather(
            pipe(inlet, forth), pipe(back, outlet), return_exceptions=True
        )

    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile="keys/ca.pem")
    context.load_cert_chain(
        "keys/hosts/localhost/node.pem", "keys/hosts/localhost/node.key"
    )
    context.verify_mode = ssl.CERT_REQUIRED
    server = await asyncio.start_server(relay, "127.0.0.1", PORT + 61, ssl=context)
    await server.serve_forever()


def check_login(broker):
    subprocess.run(
        f"tansu user create --broker tcp://{BROKER} ana word".split(),
        check=True,
        capture_output=True,
    )
    subprocess.run([CONVOY, "keys", "localhost"], check=True, capture_output=True)
    producer = Producer({"bootstrap.servers": BROKER, "log_level": 0})
    fix = {"vehicle": "secure", "time": int(time.time()), "lat": 1, "lon": 2}
    producer.produce("positions", json.dumps(fix))
    producer.flush()
    kill(broker)
    start_broker("--authentication", f"localhost:{PORT + 61}")
    threading.Thread(target=asyncio.run, args=[serve_tls()], daemon=True).start()
    own = "keys/hosts/localhost/node"
    flags = f"kafkas://localhost:{PORT + 61} --broker-user ana --broker-ca keys/ca.pem"
    flags += f" --broker-cert {own}.pem --broker-key {own}.key"
    start_bridge("wrong", flags, CONVOY_BROKER_PASSWORD="other")
    until("a wrong password is told", lambda: "Kafka: " in said("bridge-wrong"))
    assert "connected" not in said("bridge-wrong")
    start_bridge("secure", flags, CONVOY_BROKER_PASSWORD="word")
    until("TLS and SCRAM work", lambda: convoy("export --late --vehicle secure")[1:])


def main():
    nodes = [start_node(node) for node in range(3)]
    if ARGS.mock:
        PARTITIONS.update(dict.fromkeys(PARTITIONS, mock_broker.PARTITIONS))
        check_takeover(mock_broker.MockBroker(PORT + 60, list(PARTITIONS)), nodes)
        return
    broker = start_broker()
    admin = AdminClient({"bootstrap.servers": BROKER, "log_level": 0})
    topics = [NewTopic(name, count, 1) for name, count in PARTITIONS.items()]
    for made in admin.create_topics(topics).values():
        made.result()
    broker = check_faults(broker, nodes)
    check_backlog()
    check_login(broker)


main()
