# F137: behind a load balancer, one paused node stops all sending

State: fixed

**Found by** an independent tester (a model), on the fixes to the clients, with the script `client-fixes/balancer-one-paused-node-stalls-all.py`.

**How it showed.** `sim` sent 20,000 fixes a second through a round-robin balancer, and one node of three was paused. After 6 s, no request at all was sent for 10 s. No release had this.

**Cause.** The fix of F102 took every unanswered request for a load on the link. Those that hung on the paused node kept their room for 10 s, and filled an allowance of 3 s.
With nothing sent, nothing was answered, so it could not grow.

**Fix.** The first answer that comes while a request is under way shows what the link can do. The request stops counting once it has taken four times as long for its size, and at least 1 s.
It still runs to its time limit. On a slow link all requests are slow alike, so they go on counting.

**Test.** `requests_that_hang_on_one_node_leave_room_for_the_others`, in `client/src/send/link.rs`, beside the unchanged test of slow links. It fails if no request is ever taken for stuck.

**Cost.** When a link suddenly slows, the requests of that moment stop counting, so twice the allowance may be under way once.

**The first batches.** If all that was under way hung, nothing was answered beside it, and the sender still waited the 10 s. A file's first batch fills the allowance alone, so one choice of the
balancer was enough. Now, after 1 s with no answer at all, a scout with a sixteenth of the allowance goes beyond it, up to twice. Its answer is the evidence that the rule above needs.
The test is `first_requests_that_all_hang_leave_room_for_the_others`. A slow link can carry an eighth more for a moment, and the test of slow links passes unchanged.
That a batch on the hung node was sent again only after its 10 s is [F293](F293-sender-behind-a-balancer.md).

The scouts were larger at first, which was [F238](F238-scouts-time-out-a-slow-link.md).

**What was ruled out.** Freeing the room after a fixed time, or by answers from before the request began. Either floods a link that has become slow, which was F102.
