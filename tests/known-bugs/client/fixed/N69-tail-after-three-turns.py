#!/usr/bin/env python3
"""A tail follows a truck through five turns (guard.md). Here each car comes from the other side, shares three turns, and leaves the other way.

Expected: no tail. Got: "it has been followed through 5 turns" for all six. The control moves the cars 5 km away.
"""

from towns_kit import expect_no_tail

expect_no_tail("three-turns.csv")
