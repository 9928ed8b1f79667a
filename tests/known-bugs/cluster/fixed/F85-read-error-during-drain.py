"""Shows that a passing read error deletes no file of a cluster with one copy (F85).

A lone node has some history. A second joins, and the first is drained. One read of a file of history
fails with EIO, through a preloaded library that needs `cc`. Every saved fix must still be exported.
With --four, three nodes join instead, and reads fail for 10 s. With --control none fails.
The binary is $CONVOY, and the ports start at $PORT.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from cluster_kit import CONTROL, Cluster, Load, log, need, until, verdict

LIBRARY = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *to, size_t n, off_t at) {
    char link[40], path[600] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 599) > 0 && strstr(path, "/data/history/") && !strstr(path, "/history/0/")
        && (!unlink(getenv("FAIL_ONCE")) || !access(getenv("FAIL_WHILE"), F_OK))) {
        fprintf(stderr, "EIO for %s\n", path);
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, file, to, n, at);
}
"""
FOUR = "--four" in sys.argv
cluster = Cluster(26000, speed=60, flags=["--shards", "4", "--memory", "4GiB"], seeds=[0])
library, once, lasting = (Path(cluster.dir, name) for name in ("eio.so", "once", "while"))
history = Path(cluster.folder(0), "data/history")


def loners(at):
    return [f"truck-{n},{at},{40 + n / 2},8" for n in range(50)]


def has_all(node):
    code, text = cluster.request(node, "GET", "/v1/export", timeout=30)
    if code != 200:
        return False
    rows = (line.split(",") for line in text.decode().splitlines()[1:])
    exported = {(row[0], int(row[1].replace(".", ""))) for row in rows}
    return load.saved.keys() <= exported


subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=LIBRARY, text=True, check=True)
cluster.env = lambda: dict(os.environ, LD_PRELOAD=str(library), FAIL_ONCE=str(once), FAIL_WHILE=str(lasting))
cluster.boot(0)
del cluster.env
load = Load(cluster, loners)
need(until(60, lambda: all(any(history.glob(f"{n}/fixes-*")) for n in range(1, 5))), "no history")
load.finish()
time.sleep(4)
need(load.saved and has_all(0), "the export is not whole at the start")

if not CONTROL:
    (lasting if FOUR else once).touch()
cluster.start(*range(1, 4 if FOUR else 2))
if FOUR:
    time.sleep(10)
    lasting.unlink(missing_ok=True)
else:
    need(until(60, lambda: len((cluster.status() or {}).get("nodes", [])) == 2), "no second node")
    log(cluster.cli("admin", "drain", cluster.address(0)))
need(until(60, lambda: len(list(history.glob("[1-4]"))) < 4), "no copy leaves the first node")
need(*cluster.whole(60))
failed = Path(cluster.folder(0) + ".log").read_text().count("EIO for")
need(failed or CONTROL, "no read failed")
is_whole = until(70, lambda: has_all(1), 2)
verdict(not is_whole, f"reads that failed: {failed}; every saved fix is exported: {is_whole}")
