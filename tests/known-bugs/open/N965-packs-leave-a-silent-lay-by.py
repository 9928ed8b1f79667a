#!/usr/bin/env python3
"""Two packs of 26 that leave a lay-by, whose other trucks are silent, are reported a quarter of an hour late (N965).

With --control the others are heard. $PACK sets the packs' size, and $HALT_S how long they halt in every two minutes.
"""

from rules_kit import *

PACK = int(os.environ.get("PACK", "26"))
HALT_S = int(os.environ.get("HALT_S", "0"))
BETWEEN, SILENT_FROM_S, LEAVE_S = 30, 300, 400

with open(FOLDER + "/lay-by.csv", "w") as file:
    file.write("vehicle,time,lat,lon\n")
    for truck in range(2 * PACK + BETWEEN):
        name = "a" if truck < PACK else "parked" if truck < PACK + BETWEEN else "b"
        for time_s in range(0, 1_700, 10):
            if name == "parked" and time_s >= SILENT_FROM_S and not CONTROL:
                break
            rounds, since_s = divmod(max(0, time_s - LEAVE_S), 120)
            driven_s = rounds * (120 - HALT_S) + min(since_s, 120 - HALT_S)
            north_m = -20 * truck + (0 if name == "parked" else 15 * driven_s)
            file.write(f"{name}{truck},{T0_MS // 1000 + time_s},{48 + north_m / METRES_A_DEGREE:.7f},11\n")

done = subprocess.run([CONVOY, "scan", file.name, "--no-routes"], capture_output=True, text=True, check=True)
found_s = {}
for event in map(json.loads, done.stdout.splitlines()):
    if event.get("kind") == "convoy":
        found_s.setdefault(event["id"], event["slice"] * 10 + 10 - T0_MS // 1000 - LEAVE_S)
need(len(found_s) == 2, f"the packs are not two convoys: {found_s}")
verdict(max(found_s.values()) > 300, f"they are convoys {sorted(found_s.values())} s after they left")
