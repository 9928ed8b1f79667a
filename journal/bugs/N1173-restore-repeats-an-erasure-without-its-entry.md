# N1173: a restore repeats an erasure without its entry in the log

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** After a restore, a vehicle that was erased since the backup has no fixes, as promised. But the log has no entry for that, nor for a repeated revocation.

**Cause,** as read. The journal repeats the order in the shards, and enters nothing. It has only a hash of the ID, so an entry could give just the time.

**Test.** [`open/N1173-restore-repeats-an-erasure-without-its-entry.py`](../../tests/known-bugs/open/N1173-restore-repeats-an-erasure-without-its-entry.py), an expected failure.
