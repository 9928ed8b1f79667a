# A cluster that is short of CPU takes its peers for dead, again and again

State: partly fixed

**Found by** the scenario `one-stays-off-30` on four busy cores: no alerts in 90 s after the power loss. One node marked a peer down 434 times, while the round trip to its nearest peer reached 1.3 s.

**Cause,** from the logs and the code. After 300 ms of silence, all calls to a peer fail and its connections close. Calls are then repeated, over new connections and detours, and that work keeps the peers late.
A peer that was found again got as much more time as its handshake took, but its first prompt answer took that away. A busy peer is prompt and late by turns, so this never ended.
The scenario's proxy and senders share the cores, and so add to the delay. [An earlier loop](reconnecting-never-ends.md) was of the same kind.

**Fix.** `Leeway`, in `net/src/peer.rs`. A peer that twice in 10 s is back within 1.5 s of being given up gets 1.5 s more, until it has not been late for 10 s.
If it dies meanwhile, its calls fail that much later. Elections and the mark `Slow` keep their own limits.

Every run, all with seed 1 on a shared machine of 32 cores. Its load varied much, so the rows do not compare exactly.

| code | cores | load average | alerts resumed with 3 copies | with 5 | verdict (limit: 10 s) |
|---|---|---|---|---|---|
| before | 4 | not noted | not in 90 s | | failed |
| before | 16 | about 115 | 1.7 s | 7.6 s | passed |
| before | 4 | about 125 | no status in 90 s, before any fault | | failed |
| before | 4 | about 330 | not in 90 s | | failed |
| after | 4 | about 90 | 9.3 s | 12.2 s | **slow** |
| after | 12 | about 90 | 3.4 s | 6.3 s | passed |

With the fix, these passed in one run each: `zone-lost-30`, `pause-at-close`, `link-congested-of-five`, `medley`, `slow-loss`, `slow-delay-350-to-1200ms` and `slow-network-in-spells`.

**Test.** `a_peer_that_is_prompt_and_late_by_turns_is_given_up_only_twice`, in `net/tests/network.rs`, fails without the fix.

**What is left.**

- Five copies come near the limit even on 12 or 16 cores. In the run on 16, a coordinator took 3.4 s and its first alerts 4.2 s more.
- In the first run, a node found itself slow and well by turns, and handed over its leads 34 times. That may be a second loop.
- The log says "silent for 300 ms" also after a longer wait.
