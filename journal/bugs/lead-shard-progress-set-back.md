# Lead: a shard's progress could be set back

State: fixed

**Found by** reading. Two independent testers (models) could not trigger it on the real programs.

**Cause.** `ShardMachine::change` read the progress under the lock, and published it after the lock was gone. A reader that stores the backlog also goes through it. If that reader's task woke late, it overwrote the
progress of entries applied meanwhile. A `Stage` entry is compared with the published progress, so a follower could drop a slice's outcome, and panic at the next. A caller that gave up never published at all.

**Fix.** The progress is published under the lock, by the thread that does the work.

**Test.** `a_change_whose_caller_wakes_late_does_not_set_the_progress_back`, in `node/src/shard/machine.rs`. It holds the first caller back, and so fails every time without the fix.

**Cost.** None.
