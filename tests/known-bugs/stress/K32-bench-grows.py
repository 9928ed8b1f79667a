#!/usr/bin/env python3
"""`convoy bench` grows by gigabytes when it sends 20,000 single fixes a second over 10,000 TLS connections.

The script stops it at 1.5 GiB, which is 79 KiB for each request in flight.
With --control it sends a twentieth of that, over 500 connections.
"""

import os, resource, subprocess, sys, tempfile, time
from stress_kit import BIN, CONTROL, give_up, log

LIMIT_MIB, SCALE = 1536, 500 if CONTROL else 10_000
files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if files < 20_000:
    give_up("too few open files are allowed")
resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
with tempfile.TemporaryDirectory() as folder:
    subprocess.run([BIN, "keys", "--out", folder + "/k"], capture_output=True, check=True)
    command = [BIN, "bench", "--data", folder + "/data", "--port", os.environ.get("PORT", "30900"), "--cores", "2"]
    command += ["--keys", folder + "/k/hosts/localhost", "--ca", folder + "/k/ca.pem"]
    command += ["--vehicles", str(16 * SCALE), "--batch", "1", "--connections", str(SCALE), "--in-flight", str(2 * SCALE)]
    token = open(folder + "/k/tokens/admin").read().strip()
    bench = subprocess.Popen(command + ["--warm-up-s", "10", "--duration-s", "70"], env=dict(os.environ, CONVOY_TOKEN=token))
    peak_mib, end = 0, time.time() + 100
    try:
        while bench.poll() is None and peak_mib <= LIMIT_MIB and time.time() < end:
            peak_mib = max(peak_mib, int(open("/proc/%d/statm" % bench.pid).read().split()[1]) * resource.getpagesize() >> 20)
            time.sleep(0.2)
    finally:
        bench.terminate()
        bench.wait()
if peak_mib <= LIMIT_MIB and time.time() < end - 60:
    give_up("bench ended early")
log("%s: bench reached %d MiB" % ("BUG" if peak_mib > LIMIT_MIB else "fine", peak_mib))
sys.exit(peak_mib > LIMIT_MIB)
