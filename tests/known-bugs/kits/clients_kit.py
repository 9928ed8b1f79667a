"""Nodes, a webhook receiver and a Mosquitto. $CONVOY is the binary; ports $PORT to $PORT+99 are used."""

import asyncio, atexit, bisect, csv, http.client, http.server, io, json, os, shutil, signal, socket, ssl, struct
import subprocess, sys, tempfile, threading, time, traceback, uuid

CONVOY = os.path.abspath(os.environ.get("CONVOY", "target/release/convoy"))
PORT = int(os.environ.get("PORT", 14000))
CONTROL = "--control" in sys.argv
T0 = time.time()
DIR = tempfile.mkdtemp(prefix="convoy-connectors-")
CHILDREN = []
sys.dont_write_bytecode = True


def finish(status):
    for child in CHILDREN:
        child.kill()
        child.wait()
    if not os.environ.get("KEEP"):
        shutil.rmtree(DIR, ignore_errors=True)
    sys.stdout.flush()
    os._exit(status)


def crashed(*error):
    traceback.print_exception(*error)
    finish(2)


sys.excepthook = crashed
threading.excepthook = lambda it: crashed(it.exc_type, it.exc_value, it.exc_traceback)
signal.signal(signal.SIGTERM, lambda *_: finish(2))
atexit.register(finish, 2)


def log(*words):
    print("[%6.1f]" % (time.time() - T0), *words, flush=True)


def need(condition, why):
    if not condition:
        print("could not set the scene:", why)
        finish(2)


def verdict(is_bug, text):
    print(("BUG: " if is_bug else "OK: ") + text)
    finish(1 if is_bug else 0)


def until(seconds, test, gap=0.3):
    end = time.time() + seconds
    while not (value := test()) and time.time() < end:
        time.sleep(gap)
    return value


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def spawn(name, *command, stdin=subprocess.DEVNULL, **variables):
    with open(f"{DIR}/{name}.log", "a") as err, open(f"{DIR}/{name}.out", "a") as out:
        env = os.environ | {"XDG_STATE_HOME": DIR} | variables
        child = subprocess.Popen(list(map(str, command)), stdin=stdin, stdout=out, stderr=err, cwd=DIR, env=env)
    CHILDREN.append(child)
    return child


def said(name, stream="log"):
    with open(f"{DIR}/{name}.{stream}", errors="replace") as file:
        return file.read()


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


async def delay_peers(size, delay_s):
    """Relays $PORT+60+i to node i's peer port, with a delay in each direction."""
    loop, tasks = asyncio.get_running_loop(), []

    async def pipe(inlet, outlet):
        try:
            while data := await inlet.read(1 << 16):
                loop.call_later(delay_s, lambda it=data: outlet.is_closing() or outlet.write(it))
        except OSError:
            pass
        loop.call_later(delay_s, outlet.close)

    async def relay(i, inlet, outlet):
        tasks.append(asyncio.current_task())
        try:
            back, forth = await asyncio.open_connection("127.0.0.1", PORT + 20 + i)
        except OSError:
            return outlet.close()
        await asyncio.gather(pipe(inlet, forth), pipe(back, outlet))

    for i in range(size):
        tasks.append(await asyncio.start_server(lambda *it, i=i: relay(i, *it), "127.0.0.1", PORT + 60 + i))
    await loop.create_future()


class Cluster:
    QUICK = "--slice-ms 2000 --duration-ms 8000 --warning-slices 0 --rejudge-slices 0 --lateness-ms 6000".split()

    def __init__(self, size=1, flags=(), keys=False, round_trip_ms=0):
        self.peer_port = PORT + (60 if round_trip_ms else 20)
        if round_trip_ms:
            background(asyncio.run, delay_peers(size, round_trip_ms / 2000))
        self.size, self.flags, self.nodes, self.tls = size, list(flags), {}, None
        if keys:
            subprocess.run([CONVOY, "keys", "127.0.0.1"], cwd=DIR, check=True, capture_output=True)
            self.flags += ["--keys", "keys/hosts/127.0.0.1"]
            self.tls = ssl.create_default_context(cafile=f"{DIR}/keys/ca.pem")
            os.environ.update(CONVOY_CA=f"{DIR}/keys/ca.pem", CONVOY_TOKEN=open(f"{DIR}/keys/tokens/admin").read().strip())
        self.urls = ",".join(f"http{'s' * keys}://127.0.0.1:{PORT + i}" for i in range(size))
        for i in range(size):
            need(not listens(PORT + i), "a port is taken")
            self.start(i)
        self.wait()

    def wait(self):
        ready = lambda: all(self.request("GET", "/readyz", node=i)[0] == 200 for i in range(self.size))
        need(until(60, ready), "the nodes are not ready: " + said("node0")[-500:])

    def start(self, i):
        peers = [f"127.0.0.1:{self.peer_port + it}" for it in range(self.size)]
        self.nodes[i] = spawn(
            f"node{i}",
            CONVOY,
            "node",
            "--data",
            f"node{i}",
            "--listen",
            f"127.0.0.1:{PORT + i}",
            "--peer-listen",
            f"127.0.0.1:{PORT + 20 + i}",
            "--advertise",
            peers[i],
            "--seeds",
            ",".join(peers),
            "--machine",
            f"m{i}",
            "--cores",
            2,
            "--memory",
            "2GiB",
            *self.flags,
            CONVOY_AUTO_INIT="true",
        )

    def request(self, method, path, body=None, headers=None, node=0, timeout=30):
        link = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=timeout)
        if self.tls:
            link = http.client.HTTPSConnection("127.0.0.1", PORT + node, timeout=timeout, context=self.tls)
            headers = {"Authorization": "Bearer " + os.environ["CONVOY_TOKEN"]} | (headers or {})
        try:
            link.request(method, path, body, headers or {})
            answer = link.getresponse()
            return answer.status, answer.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            link.close()

    def cli(self, *words, timeout=120, **more):
        return subprocess.run(
            [CONVOY, words[0], "--url", self.urls, *words[1:]], capture_output=True, text=True, timeout=timeout, cwd=DIR, **more
        )

    def rows(self, *flags):
        done = self.cli("export", *flags)
        need(done.returncode == 0, "the export failed: " + done.stderr)
        return list(csv.DictReader(io.StringIO(done.stdout)))

    def stored(self, *flags):
        return {(it["vehicle"], round(float(it["time"]) * 1000)) for it in self.rows(*flags)}


def api(cluster, method, path, body=None, node=0):
    status, text = cluster.request(
        method, path, None if body is None else json.dumps(body), {"Content-Type": "application/json"}, node
    )
    need(200 <= status < 300, f"{method} {path}: {status} {text}")
    return json.loads(text or "null")


def write(name, text):
    with open(f"{DIR}/{name}", "wb") as file:
        file.write(text.encode() if isinstance(text, str) else text)
    return f"{DIR}/{name}"


class Receiver:
    """Takes webhooks at $PORT+50. `got[name]` has (time, webhook-id, message); `answer` gives the status and headers."""

    def __init__(self):
        self.got, self.answer, outer = {}, lambda name, message: (200, {}), self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                try:
                    message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                    outer.got.setdefault(self.path[1:], []).append((time.time(), self.headers["webhook-id"], message))
                    status, headers = outer.answer(self.path[1:], message)
                    self.send_response(status)
                    for it in (headers | {"Content-Length": "0"}).items():
                        self.send_header(*it)
                    self.end_headers()
                except (OSError, ValueError):
                    pass

            def log_message(self, *_):
                pass

        background(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 50), Handler).serve_forever)

    def hook(self, cluster, name, **fields):
        return api(cluster, "PUT", f"/v1/webhooks/{name}", {"url": f"http://127.0.0.1:{PORT + 50}/{name}"} | fields)

    def data(self, name):
        return [it[2]["data"] for it in list(self.got.get(name, []))]


class Mosquitto:
    def __init__(self):
        self.port, program = PORT + 40, shutil.which("mosquitto", path=os.environ["PATH"] + os.pathsep + "/usr/sbin")
        need(program and not listens(self.port), "no mosquitto, or its port is taken")
        root = "user root\n" * (os.getuid() == 0)
        spawn(
            "mosquitto",
            program,
            "-c",
            write("mosquitto.conf", f"{root}listener {self.port} 127.0.0.1\nallow_anonymous true\nmax_queued_messages 1000000\n"),
        )
        need(until(10, lambda: listens(self.port)), "mosquitto does not start")

    def publish(self, topic, lines):
        subprocess.run(
            ["mosquitto_pub", "-h", "127.0.0.1", "-p", str(self.port), "-q", "1", "-t", topic, "-l"],
            input="\n".join(lines) + "\n",
            text=True,
            check=True,
        )

    def bridge(self, name, cluster, *flags, broker="mqtt://127.0.0.1:%d"):
        child = spawn(name, CONVOY, "bridge", "--broker", broker % self.port, "--url", cluster.urls, *flags)
        need(until(15, lambda: "subscribed" in said(name)), "the bridge does not subscribe: " + said(name))
        return child
