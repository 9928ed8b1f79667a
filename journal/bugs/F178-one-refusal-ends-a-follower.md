# F178: one node's 401 or 404 ends a follower that another node would serve

State: fixed

**Found by** the developers (models), from reading, and confirmed against stand-in nodes.

**How it showed.** `alerts --follow` waits on three nodes at once. If one of them did not know its token, as while tokens are changed node by node, the follower ended.

**Cause.** The first success or final refusal won the race. A long poll's success comes with the next slice, and a refusal comes at once, so the refusal always won.

**Fix.** `client/src/choice.rs`: a 401, 403 or 404 stands only when no other node in the race still lives, or has asked for patience. Such a node does not become the preferred one either.
Other refusals, such as a cursor that is gone, are about the request and still win.

**Test.** `one_nodes_refusal_ends_no_follower_while_another_serves`, in `client/tests/choosing.rs`.

**Cost.** With a wrong token and a paused node among the three, the error comes 2 s later.

**What was left as it is.** A request that has asked one node only, such as a follower's first page or a batch of fixes, still stops at that node's refusal, as the manual says.
