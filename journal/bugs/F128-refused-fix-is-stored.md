# F128: a fix that was refused as too far ahead is stored by a late call

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes to calls and ingest.

**How it showed.** One link delayed all bytes by 10 s, and 100 trackers' clocks were 36 s fast. Their first request got 503 and their second `invalid`. Then the first call arrived, and 17 to 31 of the fixes were stored. In 0.4.0 that needs a sender who changes node. With detours it also happens through one node.

**Cause.** "Ahead" is the one final refusal that time undoes. A gateway turns it into `retry` only within the request whose call it gave up. The call has no deadline, and is judged when it arrives.

**Fix.** No call carries such a fix any more. The gateway judges "ahead" itself, by the agreed time of one of its own copies, or of a holder of the control log if it has none (call 120).
It refuses what is ahead of that range's end, sends what is within its start, and waits out the few milliseconds between. What was sent was therefore not ahead, and no later try can find it so.
A request looks at the agreed time only if it has a fix within a second of the limit, by the node's own clock or the coordinator's.

**The option that lost.** The first idea was a new call that carries the gateway's time of arrival. That needs a trustworthy time at every gateway for every request, would have waited for cluster version 2,
and would have split the batches that a leader merges, since each part has its own limit.

**What it cannot cover.** A request that waits in the sender's own network, or in a paused gateway, while the sender tries elsewhere. No node can tell that from a later request.
And during an upgrade, a gateway of 0.4.0, or one without copies, works as before, so the older guard within one request (`Append::hedge`) stays.

**Test.** `simulation/ahead.rs`: `a_fix_that_is_refused_for_good_is_not_saved_by_an_earlier_sending` and `a_gateway_with_a_wrong_clock_judges_by_the_clusters`. The first replaces a test that
required some early sending to be saved late, which can no longer happen. It makes the same check, over two requests and with a gateway that has no copies too.
The older test, `a_fix_is_not_refused_for_good_while_an_earlier_sending_may_arrive`, now guards `Append::hedge`, with such a gateway at cluster version 1. The tester's script passes.

**Cost.** One more pass over a request's times. A gateway without copies makes one more call for a request with a fix near or past the limit.
