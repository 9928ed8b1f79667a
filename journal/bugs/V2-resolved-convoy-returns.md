# V2: a resolved convoy returns as New, without its notes

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** A convoy parked for two hours, set off and was resolved. After a restart it was New, and lacked its second
drive and both notes.

**Cause.** The backlog found the first raising in the hour in which it had lapsed, joined it with that time's actions, and put it
on the board as if it were the whole incident.

**Fix.** An alert that has lapsed is traced to its end before anything is said about it. See [an incident's whole
life](../whole-lives.md). The hours that 0.4.0 recorded as handled may be wrong, so the record has a new key.

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP:
`a_convoy_that_was_resolved_on_its_second_drive_stays_so_with_its_notes`.

**Cost.** Reads of the past, as that entry says. After the upgrade, boards go through the retained alerts once more.
