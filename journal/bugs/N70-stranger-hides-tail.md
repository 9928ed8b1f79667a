# N70: other traffic hides true tails

State: open

**Found by** an independent tester (a model).

**How it showed.** 18 of 240 were never named after ten turns or more, though each is found alone.

**Cause.** By reading: strangers gain turns as in N69. They then make the tail part of a column, or hold the truck's one open alert.

**Fix.** None has been tried. A turn should count only once the follower has taken it too.

**Test.** Only the tester's `true-tail-hidden-by-a-stranger.py` shows it.
