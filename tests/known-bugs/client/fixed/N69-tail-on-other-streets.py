#!/usr/bin/env python3
"""A tail follows a truck through five turns (guard.md). Here each car spends over 70% of the time on other streets.

Expected: no tail. Got: "it has been followed through 5 turns" for all eight. The control moves the cars 5 km away.
"""

from towns_kit import expect_no_tail

expect_no_tail("other-streets.csv")
