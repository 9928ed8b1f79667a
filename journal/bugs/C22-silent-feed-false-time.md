# C22: the silent feed's banner gives a false time

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** Four minutes after the feed had stopped, three nodes gave three times, one of them the founding.

**Cause.** The time came from a sample of the live map, which forgets a vehicle after about two minutes, or else from the node's
last look.

**Fix.** While nothing is saved, the node asks each shard for the end of its archive. That is replicated, and outlasts restarts.

**Test.** `dispatch/browser/routes.test.js`: "the silent feed's banner has the time of the last position, also after a restart".
It was seen to fail before the fix.

**Cost.** One small call to each shard every 5 s, while the feed is silent and a console is open.

**Not chosen.** A time in each node's health would be lost with the node that took the feed.
