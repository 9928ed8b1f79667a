#!/usr/bin/env python3
"""A list of tags is refused in the forms in which spreadsheets save it, though positions in the same forms are read.

One list is saved in each form, and given to `scan --tags`. With --control there is only the plain form.
"""

from clients_kit import *

PLAIN = "vehicle,owner,cargo,watched\ntruck-1,Acme,copper,true\ntruck-2,Acme,paper,false\n"
FORMS = {
    "semicolons": PLAIN.replace(",", ";"),
    "tabs": PLAIN.replace(",", "\t"),
    "a trailing separator": PLAIN.replace("\n", ",\n"),
    "a line of spaces": PLAIN + "  \n",
    "UTF-16": PLAIN.encode("utf-16"),
    "WAHR and FALSCH": PLAIN.replace("true", "WAHR").replace("false", "FALSCH"),
}
rows = [
    f"truck-{k},{1780300800 + t},{51.4 + (20 * t + 30 * k) / 111_000:.6f},9.7\n" for t in range(0, 300, 10) for k in range(1, 7)
]
fixes = write("fixes.csv", "vehicle,time,lat,lon\n" + "".join(rows))


def scan(tags):
    done = subprocess.run([CONVOY, "scan", fixes, "--tags", write("tags.csv", tags)], capture_output=True, text=True, timeout=60)
    return done.returncode, done.stdout


right = scan(PLAIN)
need(right[0] == 0 and "truck-1 is watched" in right[1], "the plain list is not read")
refused = [name for name, tags in ({"plain": PLAIN} if CONTROL else FORMS).items() if scan(tags) != right]
verdict(refused, f"these forms are refused: {refused}")
