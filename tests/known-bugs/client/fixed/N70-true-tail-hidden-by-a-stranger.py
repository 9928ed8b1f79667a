#!/usr/bin/env python3
"""A tail follows a truck through five turns (guard.md). Here each car follows through ten or more, and one stranger drives about nearby.

Expected: an alert names the car. Got: only the stranger is ever named. The control leaves the strangers out.
"""

import sys

from towns_kit import CONTROL, named_cars, read, trucks

rows = [row for row in read("hidden-by-a-stranger.csv") if not (CONTROL and row["vehicle"].startswith("stranger"))]
named = named_cars(rows)
print(f"{len(named)} of {len(trucks(rows))} true tails are named")
sys.exit(named != trucks(rows))
