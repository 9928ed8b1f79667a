"""Adds relayed links, a webhook receiver and event partitions to the cluster kit."""

from cluster_kit import *


def export(cluster, *args, nodes=None):
    """The rows of `convoy export`, each as a list of its columns."""
    code, text = cluster.cli("export", *args, nodes=nodes)
    if code != 0:
        return None, text[-400:]
    lines = text.splitlines()
    width = lines[0].count(",")
    return [line.split(",") for line in lines[1:] if line.count(",") == width], ""


def feed(cluster, node=None, after=None, query="warnings=true"):
    """All the events so far."""
    events = []
    while page := cluster.get("/v1/alerts?" + query + ("&after=" + after if after else ""), node):
        events, after = events + page["events"], page["next"]
        if after == str(page["published"]):
            return events


class RelayedCluster(Cluster):
    """Its nodes reach each other through relays on $PORT+40+i. A (sender, receiver) in `cut` passes nothing, and says nothing."""

    def __init__(self, port, nodes=3, **more):
        super().__init__(port, **more)
        self.cut = set()
        for i in range(nodes):
            self.own_flags[i] = ["--advertise", self.address(i)]
            background(self._accept, socket.create_server(("127.0.0.1", self.port + 40 + i)), i)

    def address(self, i):
        return "127.0.0.1:%d" % (self.port + 40 + i)

    def _caller(self, port, to):
        ends = ["0100007F:%04X" % it for it in (port, self.port + 40 + to)]
        rows = (line.split() for line in open("/proc/net/tcp") if ends[0] in line)
        names = {"socket:[%s]" % row[9] for row in rows if row[1:3] == ends}
        for i, p in list(self.procs.items()):
            with contextlib.suppress(OSError):
                for fd in os.listdir("/proc/%d/fd" % p.pid):
                    with contextlib.suppress(OSError):
                        if os.readlink("/proc/%d/fd/%s" % (p.pid, fd)) in names:
                            return i

    def _accept(self, server, to):
        while not self.closed:
            background(self._relay, *server.accept(), to)

    def _relay(self, near, origin, to):
        caller = self._caller(origin[1], to)
        try:
            far = socket.create_connection(("127.0.0.1", self.port + 20 + to))
        except OSError:
            return near.close()
        if caller is None:
            return near.close(), far.close()
        for source, sink, link in ((near, far, (caller, to)), (far, near, (to, caller))):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(self._pump, source, sink, link)

    def _pump(self, source, sink, link):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                while link in self.cut:
                    time.sleep(0.05)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def call(cluster, method, path, body=None, node=None):
    """The answer's JSON. Anything but a 2xx ends the script with status 2."""
    for _ in range(100):
        code, answer = cluster.request(random.choice(cluster.live()) if node is None else node, method, path, body)
        if code not in (0, 429, 503):
            break
        time.sleep(0.1)
    need(200 <= code < 300, f"{method} {path}: {code} {answer[:300]}")
    return json.loads(answer) if answer else None


class Receiver:
    """A webhook's endpoint. It answers 503 once it has taken `room` messages. `offered` has the refused ones too."""

    def __init__(self, cluster, room=math.inf, path="webhooks/pager", offset=60):
        self.taken, self.offered, self.room = [], [], room
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                message = dict(json.loads(body)["data"], webhook_id=self.headers["webhook-id"])
                receiver.offered.append(message)
                has_room = len(receiver.taken) < receiver.room
                if has_room:
                    receiver.taken.append(message)
                self.send_response(204 if has_room else 503)
                self.end_headers()

            def log_message(self, *_):
                pass

        background(http.server.ThreadingHTTPServer(("127.0.0.1", cluster.port + offset), Handler).serve_forever)
        call(cluster, "PUT", "/v1/" + path, {"url": f"http://127.0.0.1:{cluster.port + offset}/"})


def ids(events, kind):
    return [it["id"] for it in events if it["type"] == kind]


def holders(cluster, name):
    wanted = next(it for it in cluster.status()["replicas"] if it["name"] == name)["wanted"]
    return [i for i in sorted(cluster.procs) if cluster.address(i) in wanted]


def coordinator(cluster):
    address = until(20, lambda: (cluster.status() or {}).get("coordinator"))
    return next(i for i in cluster.procs if cluster.address(i) == address)


def published(cluster):
    return (cluster.status() or {}).get("published", 0)


def pass_slices(cluster, count, seconds=60):
    goal = until(20, lambda: published(cluster)) + count
    return until(seconds, lambda: published(cluster) >= goal)


class Partitioned(Cluster):
    """Six nodes with two event partitions, and convoys of five that all start in one slice. `doomed` is the team
    that has one partition and not the control log. Convoy g is the vehicles cGG-0 to cGG-4."""

    def __init__(self, port, convoys=12, speed=10):
        super().__init__(port, speed=speed, flags=["--founding-nodes", "6", "--shards", "24", "--memory", "1GiB"])
        self.boot(*range(6))
        self.convoys, self.spared = convoys, holders(self, "control")
        self.doomed = [i for i in range(6) if i not in self.spared]
        teams = [holders(self, "annex-%d" % k) for k in (0, 1)]
        need(self.doomed in teams and self.spared in teams, f"the partitions are on {teams}")

    def rows(self, at):
        return [
            "c%02d-%d,%d,%.7f,%.7f" % (g, m, at, 30 + g * 0.05, 8 + ((at - self.began) * 0.015 + 10 * m) / 96_000)
            for g in range(self.convoys)
            for m in range(5)
        ]

    def drive(self):
        """Returns the convoys' starts."""
        self.began = self.now()
        self.load = Load(self, self.rows)
        starts = lambda: [it for it in feed(self, self.doomed[0]) or [] if it["type"] == "group.started"]
        need(until(60, lambda: len(starts()) >= self.convoys), "the convoys do not start")
        need(pass_slices(self, 3), "no slice is published")
        return starts()

    def lose_team(self):
        """The runbook's "Two or three disks lost". With --control the team restarts with its disks."""
        self.kill(*self.doomed)
        if not CONTROL:
            for i in self.doomed:
                shutil.rmtree(self.folder(i))
        names = [it["name"] for it in self.status()["replicas"] if self.address(self.doomed[0]) in it["wanted"]]
        self.start(*self.doomed)
        if not CONTROL:
            order = lambda: self.cli("admin", "start-empty", "--accept-loss", *names, nodes=self.spared, timeout=30)
            need(until(40, lambda: order()[0] == 0, 1), "start-empty is refused")
        need(*self.whole(60))

    def restart_in_turn(self, nodes):
        for i in nodes:
            self.stop(i)
            self.start(i)
            need(*self.whole(60))


def degrees(x, y):
    """Metres east and north of 51 N, 9 E."""
    lat = 51 + y / 111_195
    return lat, 9 + x / (111_195 * math.cos(math.radians(lat)))


def row(name, at, x, y):
    return "%s,%d,%.7f,%.7f" % (name, at, *degrees(x, y))
