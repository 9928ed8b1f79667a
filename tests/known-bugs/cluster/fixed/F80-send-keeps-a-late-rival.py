"""Shows that of two rows with one vehicle and time, `send` stores both if they are late, and else the smaller (F80).

The larger of two timely rows is kept for its alarm, apart from the input of detection.
The binary is $CONVOY, and the ports start at $PORT.
"""

import csv
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from cluster_kit import Cluster, need, verdict

cluster = Cluster(31200, seeds=(0,), flags=["--no-routes"]).boot(0)
now = cluster.now()
times = {"late": now - 3_600_000, "timely": now}
rows = [f"{name},{at},{place}\n" for name, at in times.items() for place in ("41,8,sos", "40,8,")]
file = Path(cluster.dir, "rivals.csv")
file.write_text("vehicle,time,lat,lon,alarm\n" + "".join(rows))
status, text = cluster.cli("send", str(file))
need(status == 0, text)


def export(*flags):
    status, text = cluster.cli("export", *flags)
    need(status == 0, text)
    exported = csv.DictReader(line for line in text.splitlines() if line.startswith(("vehicle,", "late,", "timely,")))
    return sorted((row["vehicle"], float(row["lat"]), row["alarm"]) for row in exported)


saved, stored = export(), export("--late")
owed = [("late", 40, ""), ("late", 41, "sos"), ("timely", 40, ""), ("timely", 41, "sos")]
verdict(saved != [("timely", 40, "")] or stored != owed, f"saved: {saved}; stored: {stored}")
