# K35: one source can take all of a node's connections

State: open

**Found by** the developers (models). It was a documented limit, and the script below first showed it.

**How it shows.** One address holds every connection and keeps each busy. A sender from another address then gets no answer.

**Cause.** [The budget for clients](../client-budget.md) has one pool of connections, and makes room only by closing those that make no progress.
Besides, the limits on open consoles and on idle connections have no test.

**Fix.** None has been tried, for lack of time.

**Expected failure.** `tests/known-bugs/cluster/K35-one-source-takes-all-connections.py`. With all 256 connections asking for `/healthz`, a position got no answer in 10 s. With half of them it
was saved. A first version, with a thread for each connection that sent positions, did not shut the other out, probably because one of them paused for the half second after which it is closed.
