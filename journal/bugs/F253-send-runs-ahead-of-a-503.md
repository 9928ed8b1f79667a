# F253: `send` runs ahead of a 503, and then gives up on a healthy cluster

State: fixed

**Found by** an independent tester (a model), who was checking the fix of F219, with the script `clients3/send-runs-ahead-of-a-503.py`. It was never released.

**How it showed.** After 10 s of 503s with `--in-flight 1 --batch 100`, 190,208 of 400,000 fixes were unsent, and it exited with 1.

**Cause.** `--in-flight` did not bound the batches that were set aside, so the sender read its whole input during the outage, and their time ran out in the queue.

**Fix and test.** Those of [F248](F248-new-fixes-starve-the-backlog.md): in an outage a batch keeps its place, which holds the reading back. The script passes.

**Cost.** See there.
