# N69: in towns, cars on other streets are called tails

State: open

**Found by** an independent tester (a model).

**How it showed.** 424 trucks had 160 alerts on strangers in 30 minutes, and 14 of 120 that shared one to three turns were raised.

**Cause.** By reading: any moving vehicle within 600 m and behind a turning truck gets the turn, whether it takes it or not.

**Fix.** None has been tried. A turn should count only once the follower has taken it too.

**Test.** Only the tester's `tail-on-other-streets.py` and `tail-after-three-turns.py` show it.
