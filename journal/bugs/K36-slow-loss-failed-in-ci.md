# K36: CI refused the work that followed 0.4.0

State: partly fixed

**Found by** CI.

**How it showed.** In `slow-loss`, with 20% of one node's packets lost, one batch took 3,037 ms where 3,000 are allowed. The same code had just passed. The logs were not kept.

**Cause.** It does not lie in that work: 0.4.0 does the same. In five runs of it on a busy machine, its stalls under that loss were up to 2.5 s, apart from two that were [K29](K29-pause-starves-ingest.md).
A lost packet holds up its connection for 200 ms, and twice as long each time that it is lost again. So one in 600 takes 3 s. Meanwhile other connections to that peer work, and it is not silent.
A gateway waited its whole 2 s for such a call, though the lossy node had long handed over its leads. One more unlucky try then passes 3 s. The coordinator waited likewise, for 3 s, which the
simulation showed on seeds 81, 201 and 417 of its slow machines. That this was the cause in CI is an inference.

**Fix.**

- A gateway sends a batch again once its shards have other leaders. That is carried over from the refused work, where it was not enough by itself.
- Any call to a log is offered to the other holders too, once the one that it waits for is found to lag (`call_group` in `rpc.rs`). The first call is not dropped, since that holder may be the only one that can answer.
- A connection that is stuck gets a [detour](../detours.md).

**Test.** `fixes_that_are_stuck_with_a_slow_machine_go_to_its_successors` in `node/tests/simulation/links.rs`. All six seeds fail without the first change, and two without the second.

**Cost.** Some calls are served twice, which all must bear anyway.

**What remains.** Of 576 seeds of `a_slow_machine_costs_about_what_a_dead_one_does`, three still failed. One was [a fault of the detours](../detours.md#what-failed). Seeds 417 and 503 take 3.4 and 3.2 s for an alert; the first waits for the store stage of a slow machine. That is far within the promised 10 s, and past that test's own 3 s.

**The refused work** changed stored formats without a cluster version, and rewrote the fixture of 0.4.0. We started again from 0.4.0 and carried over its bug fixes. The rest is [kept as a patch](../experiments/after-0.4.0.patch).

## A later run on a busy machine

On `45a2a81`, at a load of 160 to 260 on 32 cores, 13 scenarios failed `Recovers`. That was a bug, [F540](F540-idle-threads-yield-their-turn.md), which the load brought out.

- **Nothing was stuck.** All 13 kept publishing. Over their last 60 slices, one came every 1.2 to 1.9 s on average, where one closes each second, and the longest gap was 11 s. `cut-at-random` was at 0.8 s, and had 3 left to catch up.
- **Little was done twice.** Seven of them logged at most two failed attempts, and the others 5 to 15. Four failed before their first fault.
- **The disk does not explain it.** The same lag came with busy loops alone, on two cores. It was gone within 20 s of their end.
- **Detection did not use its share of the cores.** Its threads were always ready to run, and ran for 0.2% of that time, where the node's other threads ran for 9%. With F540's fix, that run passes.
- **"Not ready"** came in `routes` and `twelve-nodes`, once the backlog had made the cluster refuse positions. All links then fell silent together, for up to 4 s, while the nodes went on logging. Their links pass through the runner's proxy,
  which shares four threads with the senders that repeat what is refused, and the runner reported itself 1.4 and 1.6 s behind. That it starved its own proxy is an inference.
