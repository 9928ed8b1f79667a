# K30: actions on many ended standing groups each read the past

State: fixed

**Found by** the ledger's browser test, whose workload was then changed to avoid it.

**How it showed.** Notes on 200 standing groups slowed to a crawl once those had left the list.

**Cause.** Each incident was rebuilt by a pass of its own, three times for each action, and only 32 were kept.

**Fix.** One pass traces all the incidents of a request, and 4,096 are kept for ten minutes. The browser test has its first
workload again.

**Test.** `dispatch/src/board/tests/rebuilt.rs`: `acting_on_many_groups_that_have_left_the_board_reads_their_past_once`, and
`dispatch/browser/ledger.test.js`.

**Cost.** Up to 4,096 ended incidents in each node's memory.
