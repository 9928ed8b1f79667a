#!/usr/bin/env python3
"""A period that is ordered in a restore's first moment is confirmed, and then replaced by the journal's longer one.

Promise (backup.md): "A period that you order after the restore stands."
Steps: `retain 1h`. Back up. `retain forever`. Restore, and order 20 min as soon as the cluster takes it. It is a race, so
the disks take 0.5 s to create that order's journal file.

--control: the order waits until the cluster is whole.
"""

from restore_kit import *

SLOW = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    if (strstr(path, ".retained.")) usleep(500000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, 0644);
}
"""
cluster = Cluster(28000, 1, ["--no-routes", "--shards", "1"]).boot(0, 1, 2)
admin(cluster, "retain", "1h")
back_up(cluster, "nightly")
admin(cluster, "retain", "forever")
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", cluster.dir + "/slow.so", "-"], input=SLOW, text=True, check=True)
os.environ["LD_PRELOAD"] = cluster.dir + "/slow.so"
end, tries, period_s = time.time() + (10 if CONTROL else 100), 0, 1200
while period_s == 1200 and time.time() < end:
    tries += 1
    cluster.stop(0, 1, 2)
    cluster.restore("nightly", [0, 1, 2])
    (cluster.boot if CONTROL else cluster.start)(0, 1, 2)
    order = lambda: cluster.request(tries % 3, "POST", "/v1/admin", {"retain": {"seconds": 1200}})[0] // 100 == 2
    need(until(30, order, 0.001), "the order is refused")
    need(*cluster.whole(60))
    time.sleep(0.3)
    period_s = cluster.status()["fixes_retention_s"]
verdict(period_s != 1200, "after %d restores the period is %d s" % (tries, period_s))
