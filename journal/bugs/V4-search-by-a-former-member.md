# V4: a search by a former member differs between nodes

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** Only nodes that had seen a member leave found the convoy by it.

**Cause.** Former members are read off the timeline, which began where the node's window did.

**Fix.** Alerts are traced from their births before a filter looks at them. See [an incident's whole life](../whole-lives.md).

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP: `a_search_finds_a_member_that_left_hours_ago`.

**Cost.** Reads of the past, as that entry says. The timeline's limits still applied, which is [F191](F191-search-loses-former-members.md).
