# V6: route and pace alerts show their ending as their cause

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** After a restart, episodes that had begun over an hour before read "Moving again", and their exports had no
start.

**Cause.** The same as the first half of F68: the end event was kept as the start.

**Fix.** The start is traced. See [an incident's whole life](../whole-lives.md).

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP: `a_long_episode_keeps_its_cause_and_its_state_when_it_ends`.

**Cost.** Reads of the past, as that entry says.
