# F94: a resolved detour of over an hour is New again on another node

State: fixed

**Found by** an independent tester (a model), on wrong answers: the script `answers/long-episode-loses-acknowledgement.py`.

**How it showed.** A node that built its list 70 minutes into the episode showed it as New when it ended.

**Cause.** That board did not know of the open episode, so it dropped the pinned action. The end then made an incident without
one.

**Fix.** An episode is admitted by its assessments or its end, and is then traced from its birth and given all its actions. See
[an incident's whole life](../whole-lives.md).

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP: `a_long_episode_keeps_its_cause_and_its_state_when_it_ends`.

**Cost.** Reads of the past, as that entry says.
