#!/usr/bin/env python3
"""An SOS takes over 2 s to reach a board or a webhook, with 100,000 watched of 2 million, or through a failover.

Three nodes of two cores take `bench --preset peak`. The service's trucks and a tenant's press in turn: timely, late,
without a fix and without a time. That is twice a second, and twenty times around a fault. The coordinator is killed at
a close, later paused, and then killed between two closes. Each healthy node has a board of the service's and one of the
tenant's. It takes nine minutes. $VEHICLES, $WARM_UP_S and $SEED change the load, and $WAYS the ways in. Each of those
counts from its answer, which for MQTT is the broker's. Two bridges take each topic.
"""

import collections, datetime, itertools, random

from access_kit import *

VEHICLES, WARM_UP_S = int(os.environ.get("VEHICLES", 2_000_000)), int(os.environ.get("WARM_UP_S", 280))
FLEET = ["--preset", "peak", "--vehicles", str(VEHICLES), "--seed", os.environ.get("SEED", "61")]
LOOK_GAP_S = 0.1
WAYS = os.environ.get("WAYS", "json,csv,osmand,traccar,send,mqtt").split(",")
cluster = Cluster(3500, cores=2, flags=["--memory", "4GiB"]).boot()
office = cluster.tenant("acme")
# By vehicle: when its press was first sent and answered, and in which phase. By outlet and vehicle: when it was told.
presses, told, message_ids, incident_ids = {}, {}, collections.defaultdict(set), {}
phase, broken, fault_at, outages = "warming up", None, 0, collections.defaultdict(list)


def receive(method, path, headers, body):
    message = json.loads(body)
    if message["type"] == "guard.started" and message["data"]["reason"] == "alarm":
        key = (path[1:] + " webhook", message["data"]["vehicle"].split("::")[-1])
        told.setdefault(key, time.time())
        message_ids[key].add(headers["webhook-id"])
    return 200, {}


def look(node, outlet, token):
    while True:
        code, page = cluster.ask("GET", "/v1/incidents?limit=100", token=token, node=node, timeout=3)
        for it in page["incidents"] if code == 200 else []:
            if it.get("reason") == "alarm":
                name = it["vehicles"][0].split("::")[-1]
                told.setdefault((f"{outlet} board {node}", name), time.time())
                incident_ids.setdefault((outlet, name), it["id"])
        time.sleep(LOOK_GAP_S)


def healthy():
    return random.choice([it for it in range(3) if it != broken])


def is_settled(name, token, row, way):
    """Makes one try."""
    if way == "mqtt":
        topic = "own" if token is None else "tenant"
        words = ["mosquitto_pub", "-h", "127.0.0.1", "-p", str(cluster.port + 41), "-q", "1", "-t", topic, "-m", json.dumps(row)]
        return subprocess.run(words).returncode == 0
    text = "vehicle,time,lat,lon,alarm\n" + ",".join(str(row.get(it, "")) for it in ["vehicle", "time", "lat", "lon", "alarm"])
    if way == "send":
        # It retries by itself, and fails for a row that is no position.
        cluster.cli("send", "-", token=token, stdin=text + "\n")
        return True
    names = {"vehicle": "id", "time": "timestamp"}
    position = {"latitude": row.get("lat", 0), "longitude": row.get("lon", 0), "attributes": {"alarm": "sos"}}
    if "time" in row:
        position["fixTime"] = datetime.datetime.fromtimestamp(row["time"], datetime.timezone.utc).isoformat()
    method, target, body = {
        "json": ("POST", "/v1/positions", [row]),
        "csv": ("POST", "/v1/positions", text),
        "osmand": ("GET", "/v1/osmand?" + "&".join(f"{names.get(key, key)}={value}" for key, value in row.items()), None),
        "traccar": ("POST", "/v1/traccar", {"device": {"uniqueId": name}, "position": position}),
    }[way]
    code, answer = cluster.ask(method, target, body, token, healthy(), 3, {"Idempotency-Key": name})
    return code == 200 and all(it["status"] != "retry" for it in answer["refused"])


def press(name, token, kind, way):
    time_s = (cluster.now() - (90_000 if kind == "late" else 0)) / 1000
    row = {"vehicle": name, "time": time_s, "lat": 50, "lon": 9, "alarm": "sos"}
    for field in {"without a fix": ["lat", "lon"], "without a time": ["time"]}.get(kind, []):
        del row[field]
    began, began_in = time.time(), phase
    while not is_settled(name, token, row, way):
        time.sleep(0.1)
    kind += ", " + way
    presses[name] = (began, time.time(), began_in, kind)
    # An SOS stays at the top of New until then, and would hide later ones from a page of 100.
    time.sleep(8)
    for outlet, by in [("own", None), ("tenant", office)]:
        if (outlet, name) in incident_ids:
            target = "/v1/incidents/%s/actions" % q(incident_ids[outlet, name])
            until(20, lambda: cluster.ask("POST", target, {"state": "acknowledged"}, by, healthy(), 3)[0] in range(200, 300))


def keep_pressing():
    kinds = ["timely", "late", "without a fix", "without a time"]
    for k in itertools.takewhile(lambda _: phase, itertools.count()):
        background(press, *((f"theirs{k}", office) if k % 2 else (f"ours{k}", None)), kinds[k // 2 % 4], WAYS[k // 8 % len(WAYS)])
        time.sleep(0.05 if abs(time.time() - fault_at) < 1 else random.uniform(0.3, 0.7))


def start_bridges():
    def spawn(*words, **variables):
        child = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=os.environ | variables)
        atexit.register(child.kill)

    with open(cluster.dir + "/mosquitto.conf", "w") as file:
        file.write(f"listener {cluster.port + 41} 127.0.0.1\nallow_anonymous true\n")
    spawn(shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin"), "-c", file.name)
    urls = ",".join(f"https://127.0.0.1:{cluster.port + it}" for it in range(3))
    for (topic, token), twin in itertools.product([("own", cluster.admin), ("tenant", office)], "ab"):
        flags = ["--broker", f"mqtt://127.0.0.1:{cluster.port + 41}", "--topic", topic, "--client-id", topic + twin]
        flags += ["--url", urls, "--ca", cluster.keys + "/ca.pem", "--spool", f"{cluster.dir}/spool-{topic}{twin}"]
        spawn(CONVOY, "bridge", *flags, CONVOY_TOKEN=token)
    time.sleep(5)


def fail(name, how, after_close_ms):
    global phase, broken, fault_at
    leader = cluster.ok("GET", "/v1/status")["coordinator"]
    node = next(it for it in range(3) if cluster.address(it) == leader)
    due_ms = (cluster.now() // 10_000 + 2) * 10_000 + 5_000 + after_close_ms
    cluster.sleep_until(due_ms - 2_000)
    phase, fault_at = name, due_ms / 1000
    cluster.sleep_until(due_ms)
    broken, began = node, time.time()
    cluster.kill(node) if how == signal.SIGKILL else cluster.procs[node].send_signal(how)
    time.sleep(12)
    phase = "the node returns"
    cluster.start(node) if how == signal.SIGKILL else cluster.procs[node].send_signal(signal.SIGCONT)
    cluster.whole()
    # Its own boards are owed nothing until it has caught up.
    outages[node].append((began - 2, time.time()))
    broken, phase = None, "healthy"


sample = subprocess.Popen([CONVOY, "sim", *FLEET, "--duration-s", "31"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
fleet = sorted({line[: line.index(b",")] for line in itertools.islice(sample.stdout, 1, None)})
watched = random.Random(1).sample(fleet, VEHICLES // 20)
cluster.ok("POST", "/v1/tags", "vehicle,watched\n" + "".join(it.decode() + ",true\n" for it in watched))
url = serve(cluster.port + 40, receive)
cluster.ok("PUT", "/v1/webhooks/pager", {"url": url + "/own"})
cluster.ok("PUT", "/v1/tenant-webhooks/acme", {"url": url + "/tenant"})
if "mqtt" in WAYS:
    start_bridges()
reports = []
load = background(
    lambda: reports.append(cluster.cli("bench", *FLEET, "--warm-up-s", str(WARM_UP_S), "--duration-s", "160", timeout=900))
)
for node, (outlet, token) in itertools.product(range(3), [("own", None), ("tenant", office)]):
    background(look, node, outlet, token)
time.sleep(5)
background(keep_pressing)
time.sleep(WARM_UP_S - 30)
phase = "healthy"
time.sleep(30)
fail("killed at a close", signal.SIGKILL, 0)
fail("paused at a close", signal.SIGSTOP, 0)
fail("killed between closes", signal.SIGKILL, 4_000)
need(load.is_alive(), "the load ended before the faults did")
load.join()
phase = None
time.sleep(10)

waits = collections.defaultdict(list)
for name, (began, answered, began_in, kind) in presses.items():
    waits[began_in, "the answer itself"].append((answered - began, kind))
    for outlet in ["own", "tenant"][: 1 + name.startswith("theirs")]:
        wait = lambda where: (told.get((f"{outlet} {where}", name), float("inf")) - answered, kind)
        waits[began_in, f"{outlet} webhook"].append(wait("webhook"))
        up = [node for node in range(3) if not any(a <= answered and began <= b for a, b in outages[node])]
        waits[began_in, f"{outlet} boards"] += [wait(f"board {node}") for node in up]
print(reports[0][1].split("so far")[0])
print(f"{len(watched)} watched of {len(fleet)}, {len(presses)} presses, load average {os.getloadavg()[0]:.0f}")
for (began_in, outlet), all_s in sorted(waits.items()):
    all_s.sort()
    late = sum(it[0] > 2 for it in all_s)
    print(
        f"{began_in:22} {outlet:18} {len(all_s):5} median {all_s[len(all_s) // 2][0]:5.2f} s, worst {all_s[-1][0]:5.2f} s ({all_s[-1][1]}), {late} over 2 s"
    )
worst = max(all_s[-1][0] for key, all_s in waits.items() if key[1] != "the answer itself")
doubled = sum(len(it) > 1 for it in message_ids.values())
verdict(worst > 2 or doubled, f"the slowest SOS took {worst:.2f} s, and {doubled} paged twice")
