# K5: two nodes that swap addresses each look like a replaced disk

State: fixed

**Found by** the author of the recovery, by reasoning.

**How it showed.** A node refuses to start under another address, so it takes a mistake in a name service. In the test, a voter
that alone has the last commands is down, and its name leads to another member. A rolled-back voter and a stale one then elected a
leader without those commands.

**Cause.** Any other node that answered at a voter's address counted as proof that the voter's disk was gone.

**Fix.** The node that answers is asked for its own address, and counts only if that is the voter's. A node that has not yet found
its cluster does not count either.

**Test.** `replica/tests/cluster/witnesses.rs`: `a_name_that_leads_to_another_node_is_no_replaced_disk`.

**Cost.** One more call in a recovery that meets a replaced disk. A node of 0.4.0 cannot be asked, and counts as before.
