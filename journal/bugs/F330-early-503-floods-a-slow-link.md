# F330: a 503 that comes before the body is read floods a slow link

State: fixed

**Found by** an independent tester (a model), as a lead, and shown by a developer (a model).

**How it showed.** `send` had 100,000 fixes, or 2.2 MB, for a node behind a link of 100 kB/s. For the first 15 s the node had not found its cluster. The file took 62 s and 5.6 MB, though the link needs 22 s for it. 0.4.0 saved nothing, and gave up.

**Cause.** Such a node answers as soon as it has the headers. The body is in the sender's socket by then, and goes on crossing the link. But the sender took the request for carried: it freed its room,
widened the allowance of [F102](F102-send-on-a-slow-link.md), and sent the next.

**Fix.** A 503 within 1.5 s counts as unread, unless its reason is that fixes were put off. It does not widen the allowance, and that node is sent 50 fixes at a time until it answers otherwise. So few arrive with their headers,
so the answers again come at the link's pace. The same run took 39 s and 2.9 MB.

**Test.** `a_node_that_refuses_at_once_is_sent_little_and_says_nothing_of_the_link`, in `client/tests/sending.rs`.

**Cost.** One more round trip for the batches that reach such a node as it recovers. The bridge does not cut its requests, and goes on repeating a quarter of its allowance each second.

**What was ruled out.** Halving the allowance, as after a time-out: it would take eight round trips to win it back, of 2 s each while a shard has no leader. The same rule for a prompt 429: a node whose memory is full
serves the tokens that offer least, and a heavy sender would then pass for one of them. `Expect: 100-continue`, for which our HTTP client does not wait.
