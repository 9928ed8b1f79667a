# N308: a Kafka bridge that is cut off from the cluster keeps its partitions

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Half of a fleet was unsaved after 48 s, though a healthy bridge stood by.

**Cause.** Membership depended only on the link to Kafka.

**Fix.** A bridge leaves both of its groups once no node has answered for as long as a group waits for a dead member, and joins when one does.

**Test.** `a_member_has_partitions_only_while_it_reaches_a_node`, in `bridge/src/kafka/tests.rs`. The tester's script fails without the fix, and passes with it.

`tests/kafka/check.py` had a bridge with no node at all skip a backlog and commit nothing. That bridge now has a stand-in node which stores nothing.
The first probe left the 10 s to the client's patience, and that check showed that it gave up at once.

**Cost.** One small request a second. After a longer outage of the whole cluster, bridges must join again, which takes Kafka about 3 s.
