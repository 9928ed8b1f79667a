#!/usr/bin/env python3
"""A file is lost on every copy, and listed so. Then one of its holders dies for good, with spare machines at hand.
--control: no file is lost."""

from record_kit import *
import glob

c = Cluster(2500, 6, 40, ["--no-routes", "--shards", "2"])


def load():
    while not c.done:
        t = c.now()
        c.send([("v%d" % k, t, 50 + k * 0.01, 8) for k in range(100)])
        time.sleep(0.4)


background(load)
for _ in range(80):
    time.sleep(1)
    if len(glob.glob(c.dir + "/n*/data/history/1/fixes-*")) >= 3:
        break
else:
    give_up("no history")
time.sleep(15)
shard = lambda: next(r for r in c.status()["replicas"] if r["name"] == "shard-0")
lost = lambda: [x["address"] for x in c.status()["nodes"] if x["health"].get("lost_files")]
holders = [c.index(a) for a in shard()["wanted"]]
name = os.path.basename(min(glob.glob("%s/n%d/data/history/1/fixes-*" % (c.dir, holders[0]))))
if "--control" not in sys.argv:
    for f in glob.glob("%s/n*/data/history/1/%s" % (c.dir, name)):
        os.remove(f)
    for _ in range(20):
        c.ask(0, "GET", "/v1/export")
        time.sleep(1)
        if lost() and _ > 5:
            break
    else:
        give_up("not listed as lost")
log(holders, lost(), "export", c.ask(0, "GET", "/v1/export")[0], "whole", c.whole(10)[0])
dead = holders[0]
c.kill(dead)
time.sleep(3)
log(c.cli("admin", "drain", c.address(dead)))
began = time.time()
while time.time() < began + 90:
    time.sleep(20)
    s = shard()
    log(s["wanted"], s["current"], s["history"], lost(), c.status()["problems"])
    code, out = c.cli("admin", "remove", c.address(dead))
    log(out[-120:])
    if code == 0:
        break
log("export", str(c.ask(c.live()[0], "GET", "/v1/export", timeout=40))[:200])
whole = c.whole(15)
log(whole[0], whole[1][-500:], c.cli("admin", "backup", "b"))
if code and "--cure" in sys.argv:
    c.wipe(dead)
    c.start(dead)
    log("with an empty node at its address, whole:", c.whole(40)[0])
sys.exit(int(code != 0))
