# N445: with over 32 nodes, one node that cannot call out stops ingest through many others

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it showed.** One of 33 nodes restarted with its outgoing connections failing. It was a hub, and 10 to 18 healthy nodes answered 503 for as long as that lasted.

**Cause.** A gateway tried another hub only if its call failed. This hub answered, with a fault for each batch.

**Fix.** A gateway puts a hub that has failed it behind its other hubs. Going straight to the leaders was weighed, and not built: during any shard's failure, every node would then call every leader.

**Test.** `gateways_leave_a_hub_that_answers_but_cannot_call_out` in `simulation/fan_out.rs`, seen to fail.

**Cost.** While a shard has no leader, a gateway uses its three hubs in turn. So it can meet a bad one again, which refuses its requests for 2 s.
