#!/usr/bin/env python3
"""Four nodes are restored, one is gone for good, one has an empty folder, and the link between the other two is down. Both get trust-disk at once.
--control: no link is down."""

from record_kit import *
import re

c = Cluster(2500, 4, 1, ["--no-routes", "--shards", "8"], proxies=True)
c.send([("a", c.now(), 50, 8)])
c.cli("admin", "backup", "b")[0] == 0 or give_up("no backup")
control = [c.index(a) for a in next(r for r in c.status()["replicas"] if r["name"] == "control")["wanted"]]
gone = next(i for i in range(4) if i not in control)
log(control, gone)
ids = lambda i: re.findall(r'restored backup=\S+ cluster="(\w+)"', open("%s/n%d.log" % (c.dir, i)).read())
trust = lambda i: subprocess.run(
    [BIN, "admin", "--url", "http://127.0.0.1:%d" % (c.port + i), "trust-disk", "--accept-loss"], capture_output=True
)
for turn in range(3):
    a, b = control[turn % 3], control[(turn + 1) % 3]
    for i in range(4):
        c.kill(i)
        n = "%s/n%d" % (c.dir, i)
        shutil.rmtree(n + "/data")
        shutil.copytree(n + "/backups/b/data", n + "/data")
        open(n + ".log", "w").close()
    shutil.rmtree("%s/n%d/data" % (c.dir, control[(turn + 2) % 3]))
    if "--control" not in sys.argv:
        c.link(a, b, CUT)
        c.link(b, a, CUT)
    [c.start(i) for i in control]
    time.sleep(4)
    [t.join() for t in [background(trust, i) for i in (a, b)]]
    time.sleep(5)
    c.link(a, b, 0)
    c.link(b, a, 0)
    time.sleep(3)
    got = {i: ids(i) for i in control}
    log("cut", a, b, got)
    if len({x[-1] for x in got.values() if x}) > 1:
        time.sleep(20)
        [log(i, c.ask(i, "GET", "/readyz")) for i in control]
        log(c.cli("status")[1][-900:])
        sys.exit(1)
sys.exit(0)
