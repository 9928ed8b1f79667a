# F108: a restore with an object store and retention stops triage, and status names nothing

State: partly fixed

**Found by** an independent tester (a model), on the tools, with the script `tools/restore_with_store_and_retention.py`.

**How it showed.** A cluster ran on for 20 minutes after its backup, and was then restored. No silence raised an alert, exports broke off, and status had no problem.

**Cause.** The original's retention had deleted objects that the backup lists. A stop does not count towards retention, so the restored cluster goes on listing them. Triage would not start without
reading them (F25), and nothing noticed their absence ([F87](F87-lost-object.md)).

**Fix.** Those two fixes. Triage no longer waits for history, and the script passes. A leader lists the original's folder as soon as it leads, and the missing objects are `LOST` some seconds later.
`trust-clock` makes the stop count, so that retention strikes them off.

**What is left.** A feed without a cursor gets a 409 that says where to go on. An export in the first seconds can still break off. And in our run, whose period was 40 minutes, the list of incidents and the search gave 503,
since files of the last hour were among the lost. We did not strike such files off by themselves: a missing object may also be an accident, and can be put back.

**Test.** `an_object_that_is_missing_or_damaged_is_lost_until_it_is_put_back` has the listing that finds an unread object, though not after a restore.

**Cost.** None.

**Expected failure.** `tests/known-bugs/cluster/F108-restore-lists-deleted-objects.py`. Ten seconds after the restore, a whole export gets a 409 for a file that
retention had rightly deleted. The list and the search answered in that run, which had the fix of [B1](B1-lost-file-stops-the-list.md).
