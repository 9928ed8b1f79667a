# K32: `bench` grows by gigabytes with 20,000 single fixes a second

State: fixed

**Found by** the developers (models), while [measuring admission](../admission.md#what-is-left).

**How it showed.** With 10,000 TLS connections and 20,000 requests in flight, `bench` saved almost nothing and grew to 15 GB.

**Cause.** `--connections` repeated the URLs, so the sender saw 10,000 nodes. Each new connection looked like a silent node. For each such request, it listed all
the others as rescuers, 80 KB and a copy of that, and opened up to 64 more connections to probe them. We read this in the code and did not profile it.

**Fix.** A node now has many pools of connections, which requests take in turn (`connect_over` in `client/src/connect.rs`). The sender sees the real nodes.

**Test.** `many_connections_are_still_one_node`, in `client/tests/choosing.rs`. The expected failure, `K32-bench-grows.py`, stopped `bench` at 1.5 GiB after about 32 s. An earlier run had saved 2,068 of 1.4 million fixes.
Unchanged, it now passes: `bench` ran to its end within 1,101 MiB, and saved 862,585 fixes. Of that memory, 512 MiB are the sender's limit for what waits.

**What it does not do.** That run saved 9,800 single fixes a second, not 20,000, on a machine with several times more work than cores, and reported the rest as unsent.
With 1,000 connections the rate was about 8,000 both before and after. We did not look for that limit.

**Cost.** A connection that is slow by itself is no longer hedged on another connection to the same node.
