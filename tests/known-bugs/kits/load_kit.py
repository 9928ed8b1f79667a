"""A throwaway cluster of real nodes, with clients for POST and the WebSocket stream.

The binary is $CONVOY. Node i serves HTTP on $PORT+i, and peers on $PORT+20+i.
$CPUS may give each node its processors, such as "0,1 2,3 4,5". $KEEP_LOGS names a folder for the logs.
"""

import atexit, base64, http.client, json, os, resource, shutil, signal, socket, ssl, struct
import subprocess, sys, tempfile, threading, time, traceback

import numpy as np

BIN = os.environ.get("CONVOY", "target/release/convoy")
CONTROL = "--control" in sys.argv
BINARY = "application/vnd.convoy.fixes"
SLACK_MIB = 256  # docs/configuration.md: "leave it 256 MiB more"
T0 = time.time()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def _crashed(*error):
    traceback.print_exception(*error)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _crashed


def log(*words):
    print("[%6.1f]" % (time.time() - T0), *words, flush=True)


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def need(holds, why):
    if not holds:
        log("could not set the scene:", why)
        sys.exit(2)


def verdict(is_bug, words):
    log("BUG:" if is_bug else "fine:", words)
    sys.exit(1 if is_bug else 0)


def option(name, default):
    """The value after --NAME on the command line."""
    return type(default)(sys.argv[sys.argv.index("--" + name) + 1]) if "--" + name in sys.argv else default


def body(prefix, numbers, times_ms, lat_e7, lon_e7, alarms=None, digits=7):
    """A binary body. A vehicle's ID is the prefix and its number."""
    numbers = np.asarray(numbers, np.int64)
    count, size = len(numbers), len(prefix) + digits
    fields = [("n", "u1"), ("id", "u1", size), ("low", "<u4"), ("high", "<u2"), ("flags", "u1"), ("lat", "<i4"), ("lon", "<i4")]
    rows = np.zeros(count, fields + ([("alarms", "<u8")] if alarms is not None else []))
    rows["n"], rows["lat"], rows["lon"] = size, lat_e7, lon_e7
    rows["id"][:, : len(prefix)] = np.frombuffer(prefix.encode(), "u1")
    for k in range(digits):
        rows["id"][:, size - 1 - k] = 48 + numbers // 10**k % 10
    times_ms = np.asarray(times_ms, np.int64)
    rows["low"], rows["high"] = times_ms & 0xFFFFFFFF, times_ms >> 32
    if alarms is not None:
        rows["flags"], rows["alarms"] = 4, alarms
    return b"CVFX\x01" + struct.pack("<I", count) + rows.tobytes()


def own_network():
    """Runs the script again in a network namespace of its own."""
    if "IN_NAMESPACE" not in os.environ:
        unshare = ["unshare", "-n" if os.geteuid() == 0 else "-rn"]
        need(subprocess.run([*unshare, "true"]).returncode == 0, "no private network namespace")
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
    shell("ip link set lo up; ip link add br0 type bridge; ip addr add 10.9.0.1/24 dev br0; ip link set br0 up")


def shell(command, before=()):
    subprocess.run([*before, "sh", "-ec", command], check=True)


class Cluster:
    """With `tokens` it has keys. With `net`, after own_network(), each node has a namespace."""

    def __init__(self, port, nodes=3, memory_mib=2048, cores=2, speed=1, flags=(), tokens=None, net=False):
        self.port, self.n = int(os.environ.get("PORT", port)), nodes
        self.memory, self.cores, self.speed, self.flags, self.net = memory_mib, cores, speed, list(flags), net
        self.cpus = os.environ.get("CPUS", "").split()
        self.dir = tempfile.mkdtemp(prefix="convoy-load-")
        self.nodes, self.others, self.faulty, self.done, self.peaks = {}, [], set(), False, {}
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("CONVOY") and "proxy" not in k.lower()}
        self.client_env, self.tls, self.tokens, self.enter = dict(self.env), None, {}, {}
        atexit.register(self.close)
        for i in range(nodes if net else 0):
            holder = subprocess.Popen(["unshare", "-n", "sleep", "3600"])
            self.others.append(holder)
            time.sleep(0.2)
            self.enter[i] = ["nsenter", "-n", "-t", str(holder.pid)]
            shell(f"ip link add v{i} type veth peer name eth0 netns {holder.pid}; ip link set v{i} master br0 up")
            shell(f"ip link set lo up; ip addr add {self.host(i)}/24 dev eth0; ip link set eth0 up", self.enter[i])
        if tokens is not None:
            keys, hosts = self.dir + "/keys", sorted({self.host(i) for i in range(nodes)})
            extra = [word for name in tokens for word in ("--token", name + "=ingest,read")]
            subprocess.run([BIN, "keys", "--out", keys, *extra, *hosts], capture_output=True, check=True)
            self.tokens = {name: open(f"{keys}/tokens/{name}").read().strip() for name in os.listdir(keys + "/tokens")}
            self.tls = ssl.create_default_context(cafile=keys + "/ca.pem")
            self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
            self.client_env.update(CONVOY_CA=keys + "/ca.pem", CONVOY_TOKEN=self.tokens["admin"])
        for i in range(nodes):
            self.start(i)
        time.sleep(1)
        need(len(self.live()) == nodes, "a node did not start: " + open(self.dir + "/n0.log").read()[-500:])
        need(*self.whole(60))
        self.charter = self.status()["charter"]
        self.first = self.charter["first_slice"]

    def host(self, i):
        return "10.9.0.%d" % (10 + i) if self.net else "127.0.0.1"

    def address(self, i):
        return "%s:%d" % (self.host(i), self.port + 20 + i)

    def urls(self, nodes=None):
        scheme = "https" if self.tls else "http"
        return ",".join("%s://%s:%d" % (scheme, self.host(i), self.port + i) for i in (nodes or range(self.n)))

    def start(self, i):
        options = {
            "data": f"{self.dir}/n{i}",
            "host": self.host(i),
            "listen": f"{self.host(i)}:{self.port + i}",
            "peer-listen": self.address(i),
            "seeds": ",".join(map(self.address, range(min(self.n, 3)))),
            "machine": f"m{i}",
            "cores": self.cores,
            "memory": f"{self.memory}MiB",
            "clock-speed": self.speed,
            "founding-nodes": self.n,
        }
        if self.tls:
            options["keys"] = f"{self.dir}/keys/hosts/{self.host(i)}"
        pin = ["taskset", "-c", self.cpus[i % len(self.cpus)]] if self.cpus else []
        command = [*self.enter.get(i, []), *pin, BIN, "node", *(f"--{k}={v}" for k, v in options.items()), *self.flags]
        out = open(f"{self.dir}/n{i}.log", "a")
        self.nodes[i] = subprocess.Popen(command, stdout=out, stderr=out, env={**self.env, "CONVOY_AUTO_INIT": "true"})

    def live(self):
        return [i for i, it in sorted(self.nodes.items()) if it.poll() is None and i not in self.faulty]

    def kill(self, i):
        self.peak_mib(i)
        process = self.nodes.pop(i)
        if process.poll() is not None:
            log("!! node", i, "had exited by itself with", process.returncode)
        process.kill()
        process.wait()

    def pause(self, i):
        self.nodes[i].send_signal(signal.SIGSTOP)

    def resume(self, i):
        self.nodes[i].send_signal(signal.SIGCONT)

    def cut(self, i):
        """From its peers. Clients still reach it."""
        shell("iptables -A INPUT -i eth0 -s 10.9.0.8/29 -j DROP", self.enter[i])
        for k in set(range(self.n)) - {i}:
            shell(f"iptables -A INPUT -s {self.host(i)} -j DROP", self.enter[k])

    def narrow(self, i, rate, outward=True):
        if outward:
            shell(f"tc qdisc add dev eth0 root tbf rate {rate} burst 64k latency 300ms", self.enter[i])
        shell(f"tc qdisc add dev v{i} root tbf rate {rate} burst 64k latency 300ms")

    def mend(self):
        for i in range(self.n):
            shell("iptables -F; tc qdisc del dev eth0 root 2>/dev/null || true", self.enter[i])
            shell(f"tc qdisc del dev v{i} root 2>/dev/null || true")

    def spawn(self, name, *args, urls=None, token=None, before=()):
        out, env = open(f"{self.dir}/{name}.out", "a"), dict(self.client_env)
        if token:
            env["CONVOY_TOKEN"] = self.tokens[token]
        process = subprocess.Popen([*before, BIN, *args, "--url", urls or self.urls()], stdout=out, stderr=out, env=env)
        self.others.append(process)
        return process

    def cli(self, *args, timeout=300):
        command = [BIN, args[0], "--url", self.urls(self.live()), *args[1:]]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=self.client_env)
            return done.returncode, done.stdout + done.stderr
        except subprocess.TimeoutExpired:
            return -1, "timed out"

    def whole(self, seconds):
        code, text = self.cli("status", "--wait", str(seconds), timeout=seconds + 30)
        return code == 0, text[-1500:]

    def close(self):
        self.done = True
        for i in list(self.nodes):
            self.kill(i)
        for process in self.others:
            process.kill()
            process.wait()
        if os.environ.get("KEEP_LOGS") and os.path.isdir(self.dir):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for name in os.listdir(self.dir):
                if name.endswith((".log", ".out", ".json")):
                    shutil.copy(f"{self.dir}/{name}", os.environ["KEEP_LOGS"])
        shutil.rmtree(self.dir, ignore_errors=True)

    def connect(self, i, timeout):
        if self.tls:
            return http.client.HTTPSConnection(self.host(i), self.port + i, timeout=timeout, context=self.tls)
        return http.client.HTTPConnection(self.host(i), self.port + i, timeout=timeout)

    def credentials(self, token="admin"):
        return {"Authorization": "Bearer " + self.tokens[token]} if self.tls else {}

    def ask(self, i, path, data=None, kind=BINARY, timeout=5, token="admin", method=None):
        """The status (0 without an answer), the body and Retry-After."""
        connection = self.connect(i, timeout)
        try:
            headers = {**self.credentials(token), **({"Content-Type": kind} if data else {})}
            connection.request(method or ("POST" if data else "GET"), path, data, headers)
            answer = connection.getresponse()
            return answer.status, answer.read(), answer.headers["Retry-After"]
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode(), None
        finally:
            connection.close()

    def status(self):
        for i in self.live():
            code, text, _ = self.ask(i, "/v1/status", timeout=3)
            if code == 200:
                return json.loads(text)
        return {}

    def coordinator(self):
        name = self.status().get("coordinator")
        return int(name.split(":")[1]) - self.port - 20 if name else 0

    def now_ms(self):
        origin = self.charter["clock_origin_ms"]
        return int(origin + (time.time() * 1000 - origin) * self.speed)

    def close_of(self, n):
        """The real time at which slice n closes."""
        origin = self.charter["clock_origin_ms"]
        return (origin + (n * 10000 + 55000 - origin) / self.speed) / 1000

    def memory_mib(self, i, field="VmRSS"):
        try:
            lines = open("/proc/%d/status" % self.nodes[i].pid)
            return next(int(line.split()[1]) // 1024 for line in lines if line.startswith(field))
        except (OSError, KeyError, StopIteration):
            return 0

    def peak_mib(self, i):
        self.peaks[i] = max(self.peaks.get(i, 0), self.memory_mib(i, "VmHWM"))
        return self.peaks[i]

    def sizes(self):
        return " ".join("%d (peak %d)" % (self.memory_mib(i), self.peak_mib(i)) for i in range(self.n)) + " MiB"

    def grep(self, *words):
        return [
            f"n{i}: " + line.strip()[:300]
            for i in range(self.n)
            for line in open(f"{self.dir}/n{i}.log", errors="replace")
            if any(word in line for word in words)
        ]


class Stream:
    """A WebSocket to /v1/positions/stream."""

    def __init__(self, cluster, i, token="admin", timeout=10):
        self.socket = socket.create_connection((cluster.host(i), cluster.port + i), timeout)
        if cluster.tls:
            self.socket = cluster.tls.wrap_socket(self.socket, server_hostname=cluster.host(i))
        headers = {
            "Host": f"{cluster.host(i)}:{cluster.port + i}",
            "Connection": "Upgrade",
            "Upgrade": "websocket",
            "Sec-WebSocket-Version": "13",
            "Sec-WebSocket-Key": base64.b64encode(os.urandom(16)).decode(),
            **cluster.credentials(token),
        }
        lines = ["GET /v1/positions/stream HTTP/1.1", *(f"{k}: {v}" for k, v in headers.items()), "", ""]
        self.socket.sendall("\r\n".join(lines).encode())
        self.file, self.sent = self.socket.makefile("rb"), 0
        first = self.file.readline()
        if b" 101 " not in first:
            raise OSError(first)
        while self.file.readline().strip():
            pass

    @staticmethod
    def header(size):
        """With a mask of zeros."""
        length = (
            bytes([128 | size])
            if size < 126
            else b"\xfe" + struct.pack("!H", size)
            if size < 65536
            else b"\xff" + struct.pack("!Q", size)
        )
        return b"\x82" + length + bytes(4)

    def read(self, size):
        data = self.file.read(size)
        if len(data) < size:
            raise OSError("the stream has ended")
        return data

    def message(self):
        kind, size = self.read(2)
        size = size if size < 126 else int.from_bytes(self.read(2 if size == 126 else 8), "big")
        data = self.read(size)
        if kind & 15 == 8:
            raise OSError("the stream was closed")
        return json.loads(data) if kind & 15 == 1 else {}

    def ask(self, frame, patience=30):
        """Sends a frame, and returns the message with its `answer` or `turned_away`."""
        self.socket.sendall(self.header(len(frame)) + frame)
        self.sent, end = self.sent + 1, time.time() + patience
        while time.time() < end:
            message = self.message()
            if (message.get("answer") or message.get("turned_away") or {}).get("frame") == self.sent - 1:
                return message
        raise OSError("no answer on an open stream")

    def close(self):
        self.file.close()
        self.socket.close()


class Feed:
    """Notes how long after its close each slice was first published on any node."""

    def __init__(self, cluster):
        self.cluster, self.delay, self.latest, self.lock = cluster, {}, cluster.first - 1, threading.Lock()
        for i in range(min(cluster.n, 3)):
            background(self.run, i)

    def run(self, i):
        while not self.cluster.done:
            code, text, _ = self.cluster.ask(i, "/v1/alerts?wait=2&vehicle=nobody&after=%d" % self.latest, timeout=30)
            if code != 200:
                time.sleep(0.2)
                continue
            cursor = json.loads(text)["next"]
            upto = int(cursor.split(".")[0]) - ("." in cursor)
            with self.lock:
                for n in range(self.latest + 1, upto + 1):
                    self.delay[n] = time.time() - self.cluster.close_of(n)
                self.latest = max(self.latest, upto)

    def worst(self, since=0):
        ended = [d for n, d in list(self.delay.items()) if self.cluster.close_of(n) + d >= since]
        return max(ended + [time.time() - self.cluster.close_of(self.latest + 1), 0])


class Fleet:
    """A steady sender: a fix for each vehicle every `every` seconds, in ten requests, through each node in turn."""

    def __init__(self, cluster, vehicles=20_000, every=5.0, token="admin", prefix="fleet"):
        self.saved_at, self.longest, self.refusal, self.saved, self.sent = time.time(), 0, b"", 0, 0
        background(self.run, cluster, vehicles, every, token, prefix)

    def run(self, cluster, vehicles, every, token, prefix):
        for turn in range(100_000):
            if cluster.done:
                return
            k, began, live = np.arange(turn % 10, vehicles, 10), time.time(), cluster.live() or [0]
            rows = body(prefix, k, cluster.now_ms(), 300_000_000 + k // 1000 * 50_000, 200_000_000 + k % 1000 * 50_000)
            code, text, _ = cluster.ask(live[turn % len(live)], "/v1/positions", rows, token=token)
            saved = json.loads(text)["saved"] if code == 200 else 0
            self.saved, self.sent = self.saved + saved, self.sent + len(k)
            if saved == len(k):
                self.longest, self.saved_at = self.stall(), time.time()
            else:
                self.refusal = text[:160]
            time.sleep(max(0, began + every / 10 / cluster.speed - time.time()))

    def stall(self):
        """The longest time without a request that was wholly saved."""
        return max(self.longest, time.time() - self.saved_at)
