# N1184: a second tracker in the yard still hides a theft through a town

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** The tracker in the yard reports every 10 s, and the stolen one, with the same ID, every 30 s. With a turn every 600 m, 4 of 4 trucks raised nothing in 12 minutes and 10 km.

**Cause,** as read. It is what [N1063](N1063-second-tracker-hides-a-theft.md) left. `twin.rs` wants four spikes on one straight, steady course, and a turn drops all but one.

**To try.** Take spikes that are each within reach of the last.

**Test.** [`open/N1184-second-tracker-hides-a-theft-through-a-town.py`](../../tests/known-bugs/open/N1184-second-tracker-hides-a-theft-through-a-town.py), an expected failure.
