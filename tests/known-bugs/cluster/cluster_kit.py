"""A throwaway cluster of node processes and a recording load, for the scripts beside it.

The binary is $CONVOY. Node i serves HTTP on $PORT+i and its peers on $PORT+20+i. The webhook receiver has $PORT+60.
"""

import atexit, collections, contextlib, hashlib, http.client, http.server, json, math, os, random, shutil, signal
import socket, ssl, traceback, urllib.parse
import subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
os.environ.setdefault("CONVOY_AUTO_INIT", "true")
random.seed(int(os.environ.get("SEED", "1")))
CONVOY = os.environ.get("CONVOY", "target/release/convoy")
CONTROL = "--control" in sys.argv
T0 = time.time()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def _own_failure(*error):
    traceback.print_exception(*error)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _own_failure


def log(*words):
    print("[%6.1f]" % (time.time() - T0), *words, flush=True)


def need(condition, why):
    """Ends with status 2 if the scene could not be set."""
    if not condition:
        print("could not set the scene:", why)
        sys.exit(2)


def verdict(is_bug, text):
    print(("BUG: " if is_bug else "OK: ") + text)
    sys.exit(1 if is_bug else 0)


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def until(seconds, test, gap=0.2):
    """The first true value of `test` within so many seconds, or its last value."""
    end = time.time() + seconds
    while not (value := test()) and time.time() < end:
        time.sleep(gap)
    return value


SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *t) {
    int result = syscall(SYS_clock_gettime, clock, t);
    static volatile long *later_s;
    if (!later_s) later_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LATER_FILE"), O_RDONLY), 0);
    if (clock == CLOCK_REALTIME) t->tv_sec += *later_s;
    return result;
}
"""


class Cluster:
    def __init__(self, port, speed=1, flags=(), seeds=(0, 1, 2)):
        self.port, self.speed, self.flags = int(os.environ.get("PORT", port)), speed, list(flags)
        self.binary, self.seeds = CONVOY, seeds
        self.dir = tempfile.mkdtemp(prefix="convoy-%d-" % self.port)
        self.procs, self.places, self.own_flags = {}, {}, {}
        self.later_s, self.closed, self.keys = 0, False, None
        atexit.register(self.close)

    def address(self, i):
        return "127.0.0.1:%d" % (self.port + 20 + self.places.get(i, i))

    def url(self, i):
        return "http%s://127.0.0.1:%d" % ("s" if self.keys else "", self.port + i)

    def secure(self):
        """Gives the nodes that start from now on TLS and tokens."""
        self.keys = self.dir + "/keys"
        subprocess.run([self.binary, "keys", "--out", self.keys], check=True, capture_output=True)
        self.flags += ["--keys", self.keys + "/hosts/localhost"]
        self.token = open(self.keys + "/tokens/admin").read().strip()
        self.tls = ssl.create_default_context(cafile=self.keys + "/ca.pem")
        return self

    def urls(self, nodes=None):
        return ",".join(map(self.url, self.live() if nodes is None else nodes))

    def folder(self, i):
        return "%s/node-%d" % (self.dir, i)

    def live(self):
        return [i for i, p in sorted(self.procs.items()) if p.poll() is None]

    def set_clocks(self, later_s):
        """Sets the wall clocks of the nodes that start after the first call, also while they run."""
        self.later_s = later_s
        if not os.path.exists(self.dir + "/later.so"):
            subprocess.run(
                ["cc", "-shared", "-fPIC", "-xc", "-o", self.dir + "/later.so", "-"], input=SHIM, text=True, check=True
            )
        file = os.open(self.dir + "/later", os.O_WRONLY | os.O_CREAT)
        os.write(file, later_s.to_bytes(8, sys.byteorder, signed=True))
        os.close(file)

    def env(self):
        later = {"LD_PRELOAD": self.dir + "/later.so", "LATER_FILE": self.dir + "/later"}
        access = {"CONVOY_CA": self.keys + "/ca.pem", "CONVOY_TOKEN": self.token} if self.keys else {}
        return dict(os.environ, **(later if os.path.exists(self.dir + "/later") else {}), **access)

    def start(self, *nodes, flags=()):
        for i in nodes:
            for port in (self.port + i, self.port + 20 + self.places.get(i, i)):
                with socket.socket() as probe:
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    try:
                        probe.bind(("127.0.0.1", port))
                    except OSError:
                        need(False, "port %d is taken" % port)
            self.procs[i] = subprocess.Popen(
                [
                    self.binary,
                    "node",
                    "--data",
                    self.folder(i),
                    "--listen",
                    "127.0.0.1:%d" % (self.port + i),
                    "--peer-listen",
                    Cluster.address(self, i),
                    "--seeds",
                    ",".join(map(self.address, self.seeds)),
                    "--machine",
                    "m%d" % i,
                    "--cores",
                    "1",
                    "--clock-speed",
                    str(self.speed),
                    *self.flags,
                    *self.own_flags.get(i, ()),
                    *flags,
                ],
                stdout=subprocess.DEVNULL,
                stderr=open(self.folder(i) + ".log", "a"),
                env=self.env(),
            )

    def boot(self, *nodes):
        self.start(*nodes)
        need(*self.whole(90))
        self.charter = self.status()["charter"]
        return self

    def stop(self, *nodes, how=signal.SIGTERM):
        procs = [self.procs.pop(i) for i in nodes if i in self.procs]
        for p in procs:
            if p.poll() is not None:
                log("a node had exited by itself with status", p.returncode)
            p.send_signal(how)
        for p in procs:
            p.wait()

    def kill(self, *nodes):
        self.stop(*nodes, how=signal.SIGKILL)

    def close(self):
        self.closed = True
        for p in list(self.procs.values()):
            p.kill()
            p.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def request(self, i, method, path, body=None, kind="application/json", timeout=10, token=None):
        """The status and the body; 0 if there was no answer."""
        if i not in self.procs:
            return 0, b"not running"
        link = http.client.HTTPConnection("127.0.0.1", self.port + i, timeout=timeout)
        body = json.dumps(body) if isinstance(body, (dict, list)) else body
        headers = {"Content-Type": kind} if body else {}
        if self.keys:
            link = http.client.HTTPSConnection("127.0.0.1", self.port + i, timeout=timeout, context=self.tls)
            headers["Authorization"] = "Bearer " + (token or self.token)
        try:
            link.request(method, path, body and body.encode(), headers)
            answer = link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            link.close()

    def get(self, path, node=None):
        for i in self.live() if node is None else [node]:
            code, body = self.request(i, "GET", path, timeout=30)
            if code == 200:
                return json.loads(body)

    def status(self):
        return self.get("/v1/status")

    def cli(self, command, *args, nodes=None, timeout=300):
        try:
            done = subprocess.run(
                [self.binary, command, "--url", self.urls(nodes), *args],
                text=True,
                capture_output=True,
                timeout=timeout,
                env=self.env(),
            )
        except subprocess.TimeoutExpired:
            return -1, "timed out"
        return done.returncode, (done.stdout + done.stderr).strip()

    def whole(self, seconds, nodes=None):
        code, text = self.cli("status", "--wait", str(seconds), nodes=nodes, timeout=seconds + 30)
        return code == 0, text[-600:]

    def now(self):
        origin = self.charter["clock_origin_ms"]
        return int(origin + ((time.time() + self.later_s) * 1000 - origin) * self.speed)

    def post(self, i, rows, timeout=10):
        return self.request(i, "POST", "/v1/positions", "vehicle,time,lat,lon\n" + "\n".join(rows) + "\n", "text/csv", timeout)

    def restore(self, name, nodes):
        """The runbook's restore, for nodes that have been stopped."""
        for i in nodes:
            shutil.rmtree(self.folder(i) + "/data", ignore_errors=True)
            saved = "%s/backups/%s/data" % (self.folder(i), name)
            if os.path.exists(saved):
                shutil.copytree(saved, self.folder(i) + "/data")


def key(row):
    vehicle, at = row.split(",")[:2]
    return vehicle, int(at) if at.isdigit() else round(float(at) * 1000)


def convoy_rows(at, convoys=10):
    """Convoys of six at 15 m/s. Each has new vehicles every ten minutes."""
    rows = []
    for g in range(convoys):
        run, age = divmod(at + g * 61_000, 600_000)
        rows += [
            "cv%d-%d-%d,%d,%.7f,%.7f" % (g, run % 100_000, m, at, 30 + g * 0.05, 8 + (age * 0.015 + 20 * m) / 96_000)
            for m in range(6)
        ]
    return rows


class Load:
    """Sends rows every 5 s of the cluster's clock, retries on any node, and notes what was saved."""

    def __init__(self, cluster, rows_at=convoy_rows):
        self.cluster, self.rows_at, self.stopped = cluster, rows_at, False
        self.saved, self.counts, self.room = {}, collections.Counter(), threading.Semaphore(100)
        self.thread = background(self.run)

    def run(self):
        at = self.cluster.now() // 5000 * 5000
        while not self.stopped and not self.cluster.closed:
            time.sleep(max(0, (at - self.cluster.now()) / 1000 / self.cluster.speed))
            self.room.acquire()
            background(self.send, self.rows_at(at))
            at += 5000

    def send(self, rows):
        try:
            for _ in range(100):
                if not rows or self.cluster.closed:
                    return
                code, body = self.cluster.post(random.choice(list(self.cluster.procs) or [0]), rows, 1.5)
                if code == 200:
                    refused = {it["index"]: it["status"] for it in json.loads(body)["refused"]}
                    self.counts.update(refused.get(k, "saved") for k in range(len(rows)))
                    self.saved.update((key(row), time.time()) for k, row in enumerate(rows) if k not in refused)
                    rows = [row for k, row in enumerate(rows) if refused.get(k) == "retry"]
                if rows:
                    time.sleep(0.15)
            self.counts["unsent"] += len(rows)
        finally:
            self.room.release()

    def finish(self):
        self.stopped = True
        self.thread.join()
        for _ in range(100):
            self.room.acquire()


def save_one(cluster, vehicle="a"):
    send = lambda: b'"saved":1' in cluster.post(cluster.live()[0], ["%s,%d,50,8" % (vehicle, cluster.now())])[1]
    need(until(20, send), "a fix is not saved")


def saves_on_every_shard(cluster, node):
    rows = [f"v{n},{cluster.now()},50,8" for n in range(200)]
    return b'"saved":200' in cluster.post(node, rows)[1]


def back_up(cluster, name):
    need(until(20, lambda: cluster.cli("admin", "backup", name)[0] == 0), "the backup fails")
