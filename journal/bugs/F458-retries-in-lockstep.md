# F458: behind a round-robin balancer, repeats keep step with new batches

State: fixed

**Found by** an independent tester (a model), on clients: the script `F458-retries-in-lockstep.py`.

**How it showed.** One of two nodes was starting, and a pipe gave a lot every 0.5 s. New lots always got the good node, and the same two repeats always the other, until `send` gave up and ended the pipe.

**Cause.** Each repeat waited exactly the second that `Retry-After` asked for.

**Fix.** `client/src/send/nodes.rs`. At a lone URL, each of a batch's waits from the fifth on is longer by another part of a second. It was every wait at first, which caused [F512](F512-stagger-makes-fixes-late.md).

**Test.** `repeats_at_a_lone_url_do_not_keep_step_with_a_balancer`, in `client/tests/choosing.rs`.

**Cost.** Such a repeat comes 0.5 s later on average.
