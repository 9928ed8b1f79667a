# F108: a restore with an object store and retention stops triage, and status names nothing

State: fixed

**Found by** an independent tester (a model), on the tools, with the script `tools/restore_with_store_and_retention.py`.

**How it showed.** A cluster ran on for 20 minutes after its backup, and was then restored. No silence raised an alert, exports broke off, and status had no problem.

**Cause.** The original's retention had deleted objects that the backup lists. A stop does not count towards retention, so the restored cluster goes on listing them. Triage would not start without
reading them (F25), and nothing noticed their absence ([F87](F87-lost-object.md)).

**Fix.** Those two fixes. Triage no longer waits for history, and the script passes. A leader lists the original's folder as soon as it leads, and the missing objects are `LOST` some seconds later.
`trust-clock` makes the stop count, so that retention strikes them off.

**The rest.** The objects then stayed listed as lost until the restored cluster had run for as long as the original had after the backup, and exports got 409. But their absence is evidence: the original deletes only by its
running time. So from cluster version 2 on, a leader that misses an unbroken run of inherited objects from its oldest segment on tells the coordinator (call 122). If the last of them is past its period by the clocks too,
the coordinator makes the stop count, as `trust-clock` would, and retention strikes them off in the usual way.

Striking off only the missing files lost, since `retained_from` would then claim what is not there. Doing so for any missing object lost too: it may be an accident, and can be put back.
A wrong clock alone still deletes nothing. With the oldest inherited object lost by accident as well, it could.

**Meanwhile.** Until the next checkpoints have moved retention on, the files are listed as lost, and a read of them is refused with 409.

**Test.** In `simulation/compaction/lost.rs`: `a_restore_does_not_miss_what_its_originals_retention_has_deleted`, and `an_object_that_is_lost_by_accident_makes_a_restore_delete_nothing_more`. The script that was the expected failure passes.

**Cost.** Such a restore also deletes whatever else the original would have by then.
