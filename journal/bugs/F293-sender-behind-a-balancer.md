# F293: behind a load balancer, one paused node makes timely positions late

State: partly fixed

**Found by** an independent tester (a model), on clients: the script `F293-sender-behind-a-balancer.py`. 0.4.0 has it too.

**How it showed.** `send` and the bridge had the one URL of a haproxy, and a node was paused. Batches with 6 to 9 s left ended as `late`.

**Cause.** With no other URL to repeat it to, a request ran out its 10 s. [F137](F137-balancer-paused-node-stalls-all.md) had left it so, lest repeats double the load of a busy cluster.

**Fix.** A request to a lone URL is repeated, up to four times, each time that it has waited 1 s and four times as long for its size as the quickest of the last 16 answers. A repeat needs spare room in the link's allowance,
and there is none while 429s have narrowed the window. So neither a full link nor an overloaded cluster gets repeats.

**Tests.** `a_paused_node_behind_a_balancer_times_out_no_fix`, in `client/tests/choosing.rs`, and `a_request_is_repeated_only_if_it_is_far_slower_than_others_and_there_is_room`, in `client/src/send/link.rs`.

**Cost.** When all answers suddenly take over 1 s, as while a shard has no leader, the requests of that moment are repeated, within the allowance. If the link itself has suddenly slowed, the repeats can make them time out once.

**What is left.** A large request with no answer before or beside it looks the same on a paused node as on a slow link, where a repeat would time both out. So a first batch of over 625 fixes waits its 10 s, unless another is sent meanwhile.
Likewise one of over 5,000 after a quiet time, for want of room. `a_large_first_batch_is_repeated_too`, in `link.rs`, is expected to fail.
