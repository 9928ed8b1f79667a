#!/usr/bin/env python3
"""A node whose disk alone is full starts once in the room of its ballast, fills that too, and then cannot start.

Its disk is a tmpfs in a private mount namespace. With --control nothing fills it.
"""

from cluster_kit import *

if "IN_NAMESPACE" not in os.environ:
    unshare = ["unshare", "-m" if os.geteuid() == 0 else "-rm"]
    need(shutil.which("unshare") and subprocess.run([*unshare, "true"]).returncode == 0, "no private mount namespace")
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})

cluster = Cluster(3800, speed=5, flags=["--shards", "3", "--no-routes"])
disk = cluster.folder(2)
os.mkdir(disk)
need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "none", disk]).returncode == 0, "cannot mount")
atexit.register(subprocess.run, ["umount", "--lazy", disk])
cluster.boot(0, 1, 2)
Load(cluster, lambda at: ["v%d,%d,%.6f,%.6f" % (k, at, 40 + random.random(), 20 * random.random()) for k in range(8000)])
need(until(30, lambda: os.path.exists(disk + "/ballast")), "no ballast")
if not CONTROL:
    with open(disk + "/other", "wb") as other:
        subprocess.run(["cat", "/dev/zero"], stdout=other, stderr=subprocess.DEVNULL)
exits, end = 0, time.time() + 90
while exits < 4 and time.time() < end:
    time.sleep(1)
    if 2 not in cluster.live():
        exits += 1
        cluster.start(2)
verdict(exits > 1, "the node has exited %d times" % exits)
