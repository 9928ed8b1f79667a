# N1001: after a long outage every node overflows its stack

State: fixed. Found by an independent tester (a model).

**How it showed.** Two of four machines were down for over 3¾ hours, while parked trackers repeated old fixes. When they returned, every node aborted, and again at each start.

**Cause.** Each seal after late rows added a link to the chain of the sleepers' deferred changes, and only an `Advance` settled it. That was a recursion, and 1,345 links filled the stack. Dropping the chain, as a restore does, was one too.

**Fix.** `Deferred` walks and drops its chain in loops. It recurses only into a link that a living clone holds. That also covers the trips and the roster, which use the same type. Settling at each seal was the other option, but leaves the trap for the next user.

**Tests.** `any_number_of_changes_can_be_due_*`, `copies_outlive_thousands_of_seals_*`, and four folders that `dd199e02` died on, in `cli/tests/dead-folders`.
