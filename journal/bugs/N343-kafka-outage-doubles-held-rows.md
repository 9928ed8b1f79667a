# N343: after a stop of over 10 s, a Kafka bridge sends twice what it held

State: open

**Found by** an independent tester (a model).

**How it showed.** An SOS without a usable time counted twice, and dead letters were doubled. N308's fix brought this, and is kept, since that bug loses alerts.

**Cause.** The bridge leaves its group, but its sender keeps the rows. It then reads them again from the committed offset.

**Fix.** None has been tried. The sender would have to drop the rows of partitions that are given up.

**Test.** `tests/known-bugs/open/N343-*.py`.
