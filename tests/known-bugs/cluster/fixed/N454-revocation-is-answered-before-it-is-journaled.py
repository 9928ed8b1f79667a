#!/usr/bin/env python3
"""A revocation of many tokens is answered before the journals have it. After a stop just then, any later restore brings most back.

Promise (backup.md): with the old machines and their `journal/`, "Revoked tokens stay revoked".
Steps: make 400 tokens of one name, and back up. Revoke them, and restart all nodes with SIGTERM. Later, restore on the same machines.
So that it shows on any disk, a sync of a file in `journal/` takes 10 ms here.

--control: 10 s pass before the restart.
"""

from restore_kit import *

SLOW_SYNC = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/journal/")) usleep(10000);
    return syscall(call, file);
}
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
"""
cluster = Cluster(28000, 1, ["--no-routes", "--shards", "1"]).secure()
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", cluster.dir + "/slow.so", "-"], input=SLOW_SYNC, text=True, check=True)
os.environ["LD_PRELOAD"] = cluster.dir + "/slow.so"
cluster.boot(0, 1, 2)
make = lambda: call(cluster, "POST", "/v1/tokens", {"name": "trackers", "scopes": ["read"]})["token"]
tokens = [make() for _ in range(400)]
back_up(cluster, "nightly")
call(cluster, "DELETE", "/v1/tokens/trackers")
time.sleep(10 if CONTROL else 0)
cluster.stop(0, 1, 2)
cluster.boot(0, 1, 2)
need(not call(cluster, "GET", "/v1/tokens")["tokens"], "the tokens are not revoked")
time.sleep(10)
cluster.stop(0, 1, 2)
cluster.restore("nightly", [0, 1, 2])
cluster.boot(0, 1, 2)
time.sleep(5)
back = sum(cluster.request(0, "GET", "/v1/zones", token=it)[0] == 200 for it in tokens)
verdict(back > 0, "%d of %d revoked tokens work; problems: %s" % (back, len(tokens), cluster.status()["problems"]))
