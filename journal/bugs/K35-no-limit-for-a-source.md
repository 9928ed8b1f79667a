# K35: one source can take all of a node's connections

State: fixed

**Found by** the developers (models). It was a documented limit, and the script below first showed it.

**How it shows.** One address holds every connection and keeps each busy. A sender from another address then gets no answer.

**Cause.** [The budget for clients](../client-budget.md) has one pool of connections, and makes room only by closing those that make no progress.
Besides, the limits on open consoles and on idle connections have no test.

**Fix** (`api/src/budget/crowd.rs`). A node now accepts one connection before it looks for room, so it knows that somebody waits. If none is idle or stuck, the addresses that hold over half as many as the largest get
`Connection: close` with their next answers, until there is room. The bar halves every 0.5 s, since the largest may be in long polls. No request fails by it.

**Tests.** `an_address_that_keeps_every_connection_busy_gives_way_to_a_new_one` in `api/tests/http/budget.rs`, and the choice of addresses in `crowd.rs`. The limits on consoles and on idle connections have tests beside the first.
The script `K35-one-source-takes-all-connections.py`, in which one address kept all 256 connections asking for `/healthz`, passed and was removed.

**Cost.** A load balancer that wants more connections than the node has now takes turns with itself, and pays a handshake for each turn. Before, its further connections waited without end.

**Not taken.** A fixed limit for each address, which would cut a load balancer down to that. Or refusing a waiting connection of the largest address, which would fail a balancer's requests.
