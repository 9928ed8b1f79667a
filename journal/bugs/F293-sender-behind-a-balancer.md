# F293: behind a load balancer, one paused node makes timely positions late

State: fixed

**Fix.** [One sender](../one-sender.md) replaced the code that the rest of this file describes. A node is heard on its stream five times a second, so a paused one differs from a slow link. Behind HAProxy the longest wait fell from 10 to 20 s to under 1 s. POSTs have [a fix of their own](#posts-that-are-overtaken). Test: `a_paused_node_holds_a_row_for_about_a_second_even_behind_a_balancer`, in `client/tests/links/main.rs`.

**Found by** an independent tester (a model), on clients: the script `F293-sender-behind-a-balancer.py`. 0.4.0 has it too.

**How it showed.** `send` and the bridge had the one URL of a haproxy, and a node was paused. Batches with 6 to 9 s left ended as `late`.

**Cause.** With no other URL to repeat it to, a request ran out its 10 s. [F137](F137-balancer-paused-node-stalls-all.md) had left it so, lest repeats double the load of a busy cluster.

**A failed attempt.** From the sender, a paused node looks like a link that is slow or has just slowed. We tried to repeat a request that had waited 1 s, and four times as long for its size as the latest answers,
if the link's allowance had room ([the patch](../experiments/repeat-at-a-lone-url.patch)). That passed the script, but lost half the fixes on a slow link with no fault at all ([F360](F360-repeats-choke-a-slow-link.md)),
and made [F362](F362-stall-jams-a-slow-link.md) worse. So it was undone.

## POSTs that are overtaken

Behind a proxy that passes no WebSocket, a paused node still held a POST for 10 s at each try.

**Fix** (`client/src/send/overtaking.rs`). A slow link or a busy cluster delays all requests. So one is given up only once another has been answered that set out later: by 0.4 s, by what the other connections'
requests have lately taken, and by what its smaller size explains. If there is no later request, the sender makes an empty one. Nothing is repeated while all rows get `retry`.

**Wrong guesses,** in the model. The link's pace was first taken from all bytes that were answered during a request. Answers come in bunches, so that was too high, and bursts on a slow link crossed it twice.
And repeats to a cluster that refused everything kept a slow link full.

**Tests.** `a_paused_node_holds_no_post_for_long_even_a_lone_one_behind_a_balancer` and `posts_cross_a_slow_link_once_though_they_come_in_bursts`, in `client/tests/links`, and `tests/known-bugs/client/fixed/F293-proxy-without-websocket.py`.
The first was seen to fail without the fix: a row waits for 10 s. The second guards against needless repeats, and passes either way.

**Cost.** POSTs that wait for an election may be sent twice. A balancer can give each repeat to the paused node again, at about 0.5 s a time, and no sender can prevent that.
