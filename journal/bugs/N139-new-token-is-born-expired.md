# N139: a new token has expired while the cluster does not follow the clocks

State: partly fixed

**Found by** an independent tester (a model), with the script `new-token-is-born-expired.py`. It came with the fix of N37, and no release has it.

**How it showed.** All clocks stepped two hours ahead, and the cluster counted on from its own time. A new token for an hour got 401 on every node.

**Cause.** The expiry was dated by the cluster's stamp, and judged by each node's clock.

**Fix.** That half of N37's fix is undone: the node's clock dates the expiry. The guard against deleting valid tokens stays.

**Test.** `a_node_with_a_fast_clock_deletes_no_token_and_accepts_its_new_ones`, in `api/tests/http/tenants.rs`. It had asserted the expiry by the stamp. The script was seen to fail on the old code.

**What stays.** A token that is made through a node with a wrong clock lasts longer or shorter by that error, as on 0.6.0: `open_n139_*`.

**Weighed and dropped.** Judging by the cluster's time: it stands still while the clocks are doubted, so no token would expire then.
Dating by what most clocks show, and judging as now: the fast node would refuse the sign-ins that it has just made, and only the control log's voters know those clocks.
Dating and judging by the coordinator's time, carried forward: if the doubted clocks are right, as after a suspension, old tokens would outlast their expiry, and new ones end at `trust-clock`.
A limit on the token by the cluster's time as well needs a new field, which 0.6.0's nodes refuse. None of these was built.
