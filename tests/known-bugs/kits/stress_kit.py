"""A throwaway cluster under the generator's load, a probe of ingest and a watcher of the feed.

The binary is $CONVOY. Nodes serve HTTP from $PORT on, and peers from $PORT+120 on.
$CPUS lists the processors to pin the nodes to, two for each, such as 0,1,2,3,4,5.
"""

import atexit, collections, http.client, json, os, shutil, signal, socket, subprocess, sys
import tempfile, threading, time

os.environ.setdefault("CONVOY_AUTO_INIT", "true")
BIN = os.environ.get("CONVOY", "target/release/convoy")
CONTROL = "--control" in sys.argv
T0 = time.time()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def log(*words):
    print("[%6.1f]" % (time.time() - T0), *words, flush=True)


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def give_up(why):
    log("could not set the scene:", why)
    sys.exit(2)


class Cluster:
    def __init__(self, port, nodes=3, flags=(), cores=2, speed=1, pin=True, machines=None):
        self.port = int(os.environ.get("PORT", port))
        self.n, self.cores, self.speed = nodes, cores, speed
        self.flags = flags if callable(flags) else lambda i: list(flags)
        self.machines = machines or 10**6
        self.cpus = os.environ.get("CPUS", "").split(",") if pin and os.environ.get("CPUS") else None
        self.dir = tempfile.mkdtemp(prefix="convoy-stress-")
        self.nodes, self.others, self.paused, self.done = {}, [], set(), False
        atexit.register(self.close)
        for i in range(nodes):
            for port in (self.port + i, self.port + 120 + i):
                with socket.socket() as probe:
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    try:
                        probe.bind(("127.0.0.1", port))
                    except OSError:
                        give_up("port %d is taken" % port)
        for i in range(nodes):
            self.start(i)
        time.sleep(1)
        if len(self.live()) < nodes:
            give_up("a node did not start: " + open(self.dir + "/n0.log").read()[-500:])
        ok, why = self.whole(120)
        if not ok:
            give_up(why)
        self.charter = self.status()["charter"]
        self.first = self.charter["first_slice"]

    def address(self, i):
        return "127.0.0.1:%d" % (self.port + 120 + i)

    def url(self, i):
        return "http://127.0.0.1:%d" % (self.port + i)

    def urls(self, nodes=None):
        return ",".join(self.url(i) for i in (range(self.n) if nodes is None else nodes))

    def data(self, i):
        return "%s/n%d" % (self.dir, i)

    def live(self):
        return [i for i, p in sorted(self.nodes.items()) if p.poll() is None and i not in self.paused]

    def start(self, i):
        pin = []
        if self.cpus:
            pin = ["taskset", "-c", ",".join(self.cpus[(2 * i + k) % len(self.cpus)] for k in (0, 1))]
        seeds = ",".join(self.address(k) for k in range(min(self.n, 3)))
        command = [
            BIN,
            "node",
            "--data",
            self.data(i),
            "--listen",
            "127.0.0.1:%d" % (self.port + i),
            "--peer-listen",
            self.address(i),
            "--seeds",
            seeds,
            "--machine",
            "m%d" % (i % self.machines),
            "--cores",
            str(self.cores),
            "--clock-speed",
            str(self.speed),
        ]
        self.nodes[i] = subprocess.Popen(
            pin + command + self.flags(i), stdout=subprocess.DEVNULL, stderr=open("%s/n%d.log" % (self.dir, i), "a")
        )

    def kill(self, i, how=signal.SIGKILL):
        process = self.nodes.pop(i, None)
        self.paused.discard(i)
        if process and process.poll() is not None:
            log("!! node", i, "had exited by itself with", process.returncode)
        elif process:
            process.send_signal(how)
            process.send_signal(signal.SIGCONT)
            process.wait()

    def pause(self, i):
        self.nodes[i].send_signal(signal.SIGSTOP)
        self.paused.add(i)

    def resume(self, i):
        self.nodes[i].send_signal(signal.SIGCONT)
        self.paused.discard(i)

    def spawn(self, name, *args, nodes=None):
        """Runs `convoy ARGS --url ...` until the end, with its output in NAME.out."""
        out = open("%s/%s.out" % (self.dir, name), "a")
        process = subprocess.Popen([BIN, *args, "--url", self.urls(nodes)], stdout=out, stderr=out)
        self.others.append(process)
        return process

    def close(self):
        self.done = True
        for process in self.others:
            process.kill()
            process.wait()
        for i in list(self.nodes):
            self.kill(i)
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for name in os.listdir(self.dir):
                if name.endswith((".log", ".out")):
                    shutil.copy(self.dir + "/" + name, os.environ["KEEP_LOGS"])
        shutil.rmtree(self.dir, ignore_errors=True)

    def request(self, i, method, path, body=None, kind="text/csv", timeout=5):
        connection = http.client.HTTPConnection("127.0.0.1", self.port + i, timeout=timeout)
        try:
            connection.request(method, path, body, {"Content-Type": kind} if body else {})
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def status(self):
        for i in self.live()[:4]:
            code, body = self.request(i, "GET", "/v1/status", timeout=2)
            if code == 200:
                return json.loads(body)

    def coordinator(self):
        name = (self.status() or {}).get("coordinator")
        return int(name.split(":")[1]) - self.port - 120 if name else None

    def cli(self, *args, timeout=300, nodes=None):
        command = [BIN, args[0], "--url", self.urls(nodes or self.live()), *args[1:]]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
            return result.returncode, result.stdout + result.stderr
        except subprocess.TimeoutExpired:
            return -1, "timed out"

    def whole(self, seconds):
        code, text = self.cli("status", "--wait", str(seconds), timeout=seconds + 30)
        return code == 0, text[-1500:]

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

    def cpu_s(self, i):
        try:
            fields = open("/proc/%d/stat" % self.nodes[i].pid).read().rsplit(")", 1)[1].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        except (OSError, KeyError):
            return 0

    def grep(self, *words):
        logs = sorted(name for name in os.listdir(self.dir) if name.endswith(".log"))
        return [
            (name, line.strip()[:300])
            for name in logs
            for line in open(self.dir + "/" + name, errors="replace")
            if any(word in line for word in words)
        ]


class Probe:
    """Twice a second, sends one fix for each of `vehicles` vehicles, which covers every shard. It tries the
    next node after a refusal or `patience` seconds, and notes how long each batch waits for its final statuses."""

    def __init__(self, cluster, vehicles=100, patience=2.5):
        self.cluster, self.vehicles, self.patience = cluster, vehicles, patience
        self.waits, self.open, self.statuses, self.saved = [], {}, collections.Counter(), []
        self.reasons, self.stop = collections.Counter(), False
        background(self.run)

    def run(self):
        for turn in range(20000):
            if self.cluster.done or self.stop:
                return
            if len(self.open) < 20:
                background(self.send, turn)
            time.sleep(0.5)

    def send(self, turn):
        cluster, began, now = self.cluster, time.time(), self.cluster.now_ms()
        self.open[turn] = began
        rows = ["probe-%d,%d,%.4f,3.5" % (k, now, 40 + k * 0.01) for k in range(self.vehicles)]
        for attempt in range(1000):
            if cluster.done or not rows:
                break
            live = cluster.live() or [None]
            node = live[(turn + attempt) % len(live)]
            code, body = (
                (0, b"")
                if node is None
                else cluster.request(
                    node, "POST", "/v1/positions", "vehicle,time,lat,lon\n" + "\n".join(rows) + "\n", timeout=self.patience
                )
            )
            if code == 200:
                refused = {it["index"]: it for it in json.loads(body)["refused"]}
                status = lambda k: refused[k]["status"] if k in refused else "saved"
                self.statuses.update(status(k) for k in range(len(rows)))
                self.saved += [row for k, row in enumerate(rows) if status(k) == "saved"]
                self.reasons.update({"%s: %s" % (it["status"], it["reason"][:40]) for it in refused.values()})
                rows = [row for k, row in enumerate(rows) if status(k) == "retry"]
            else:
                self.reasons["%d %s" % (code, body[:90].decode(errors="replace"))] += 1
            if rows:
                time.sleep(0.15)
        self.waits.append((began, time.time() - began))
        del self.open[turn]

    def worst(self, since=0):
        """The longest wait of the batches that were under way at or after `since`."""
        ended = [wait for began, wait in list(self.waits) if began + wait >= since]
        return max(ended + [time.time() - began for began in list(self.open.values())] + [0])


class Feed:
    """Notes how long after its close each slice was first published on any of the first three nodes."""

    def __init__(self, cluster, nodes=(0, 1, 2)):
        self.cluster, self.delay, self.latest, self.lock = cluster, {}, cluster.first - 1, threading.Lock()
        for i in nodes:
            background(self.run, i)

    def run(self, i):
        for _ in range(100000):
            if self.cluster.done:
                return
            path = "/v1/alerts?wait=2&vehicle=nobody&after=%d" % self.latest
            code, body = self.cluster.request(i, "GET", path, timeout=30) if i in self.cluster.nodes else (0, b"")
            if code != 200:
                time.sleep(0.2)
                continue
            cursor = json.loads(body)["next"]
            upto = int(cursor.split(".")[0]) - ("." in cursor)
            with self.lock:
                for n in range(self.latest + 1, upto + 1):
                    self.delay[n] = time.time() - self.cluster.close_of(n)
                self.latest = max(self.latest, upto)

    def worst(self, since=0):
        """The longest delay of the slices that were awaited at or after `since`."""
        ended = [d for n, d in list(self.delay.items()) if self.cluster.close_of(n) + d >= since]
        return max(ended + [time.time() - self.cluster.close_of(self.latest + 1), 0])
