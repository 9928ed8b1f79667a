# F610: webhooks knew of only one kind of lost file

State: fixed

**Found by** an independent tester (a model), who damaged every copy of some archive files while a receiver was down. Each showed in 3 of 3 runs.

**How it showed.** With `ledger-assessments-*` lost, the endpoint sent 0 of 12 messages about silences, with `lost_slices` 0 and no problem.
The feed with `triage=true` gave a 409 that named no cursor. With `groups-*` lost, the endpoint never moved again, and its `problem` was null.

**Cause.** An endpoint reads three kinds of file, and handled the loss of events only. It read assessments through the boards' reader, which
stepped over a lost file and did not say so. A refusal of the groups counted as a passing error, and was tried again for ever.

**Fix.** `ledger::Found` lists the files stepped over. A file's slices are not known, so the endpoint counts all that it passes between the entries on either side,
which is an upper bound. The feed names the slice of the next entry. Lost groups are made from the last that can be read and the events since,
so nothing is lost. Where that cannot be done, they count as expired: the endpoint skips to the next groups, and counts the slices.

**Not chosen.** The boards' `losses::groups` guesses an empty roster if the oldest groups are lost. An endpoint would then send ends without members,
and `Roster::apply` panics at a change of a group that it lacks. A board could meet that panic too. It now works such groups out backwards, from the next that can be read (`a_group_that_is_older_than_the_oldest_file…`).

**Limit.** If no entry follows the lost file, the feed names triage's latest slice, and only that node remembers that the file ends before it.
Another node refuses once more, with a later cursor.

**Test.** `api/tests/http/catching_up.rs`: `an_endpoint_gets_past_a_lost_file_of_groups` and `a_lost_file_of_assessments_is_counted…`.
