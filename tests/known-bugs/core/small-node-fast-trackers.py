#!/usr/bin/env python3
"""F52 again: a node with less `memory` than its peers still has no bound, if vehicles report often.

Two nodes have 4GiB and the third 256MiB. 250,000 vehicles report once a second: the brief's rate,
and well under the 447,000 vehicles that the third allows. With --control all three have 256MiB.
Exits 1 if the small node passes `memory` + 256 MiB. Up to 200 s, 3 cores and 1.5 GB of disk.
"""

from fixes_kit import *
import fixes_kit

control = "--control" in sys.argv
real_popen = subprocess.Popen


def popen(command, **more):
    if "--memory" in command:
        is_small = control or command[command.index("--machine") + 1] == "m2"
        command[command.index("--memory") + 1] = "256MiB" if is_small else "4GiB"
    return real_popen(command, **more)


subprocess.Popen = popen
c = Cluster(3200, cores=2)
sim = real_popen(
    [BIN, "sim", "--vehicles", "250000", "--interval-s", "1", "--url", c.urls()],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
atexit.register(sim.kill)
peak = lambda i: next(int(l.split()[1]) // 1024 for l in open("/proc/%d/status" % c.procs[i].pid) if l.startswith("VmHWM"))
for _ in range(20):
    time.sleep(10)
    log([peak(i) for i in range(3)], "MiB", [p for p in (c.status() or {}).get("problems", []) if "memory" in p])
    if peak(2) > 256 + 256 + 32:
        break
log("the node with --memory 256MiB reached", peak(2), "MiB")
sys.exit(int(peak(2) > 512))
