# Error rates on one page

**Problem.** Eight rows of the known issues were no bugs, but the error rates of rules on noisy input. Their expected failures asserted that a rate was not zero, so any rate could double unseen.
Their figures stood on four pages, and nothing checked those. A study (by a model) met 205 false gatherings where the manual's rate gave 27 to 67.

**Choice.** [One page](../docs/quality.md) states each count, and the tests read it from there. No rule was tuned.

| option | verdict |
|---|---|
| A limit in each test, and the figures in the manual | Two copies, which is how the manual came to be wrong |
| The page is a limit, and better counts pass | An expected failure also fails when its bug is gone. And a rate that improves could then slide back |
| **The count must equal the page's** | Chosen. It is at least as strict as each expected failure, since every such case is among those counted, and their controls are still asserted |

| was | is |
|---|---|
| `open_g1_*` to `open_g3_*` | `hole-*`, over three lengths and three times |
| `open_g4_*` to `open_g7_*` | `parallel-roads`, `recurring-gap`, `short-meeting`, `frequent-bends`, over 20 or 30 roads or rates |
| `open_g8_*` | `wild-fixes` |
| `open_w13_*` to `open_w15_*` | `second-trip-flagged`, `small-detour-missed`, `new-destination-missed`, over six lengths of history |
| `open_w10_*` | `slow-story-missed`, `false-gathering` |
| `open_W8_*`, `open_N146_*`, `open_N187_*` | `tail-from-the-yard`, `stop-hidden-by-vans`, `wild-fix-*-tail` |

The other rows are new. One fault can hide behind another's repair within a count, which was so before too.

**False gatherings.** The manual's run had no watched vehicle. With a hundredth watched, the same traffic gives 9 in place of 2, which is most of the difference to the study.

**Repeated trips.** The Warsaw buses give 63 route and pace alerts, and 149 when they are played again a day later: halts go from 14 to 51, slow from 10 to 34, detours from 27 to 43 and fast from 10 to 20.
We take it that more trips can be judged then, but did not trace it. Generated trucks do not show it: 1 of 1,136. So CI holds only that, and the buses' figure is stated beside it.

**Not held by CI.** The larger studies need outside data, or minutes of 32 cores.
