# N343: after a stop of over 10 s, a Kafka bridge sends twice what it held

State: fixed

**Found by** an independent tester (a model).

**How it showed.** An SOS without a usable time counted twice, and dead letters were doubled. N308's fix brought this, and is kept, since that bug loses alerts.

**Cause.** The bridge leaves its group, but its sender keeps the rows. It then reads them again from the committed offset.

**Fix.** When the consumer is replaced, the sender discards its rows, and the offsets forget them. That happens just before the new consumer's first poll: at any other moment, a record of
one consumer could be counted with the other's, and an offset could pass a discarded row. To keep the rows and skip their records would be right only for a bridge that gets the same partitions back.

**Test.** `tests/known-bugs/bridge/fixed/N343-*.py`, seen to fail without the fix, and `forgotten_rows_neither_hold_nor_move_an_offset`.

**Cost.** After such a stop, the held rows wait for the join, about 3 s, so a few more may be late. Delivery is still at least once: whatever lies beyond the committed offset comes again,
including the dead letter of an unreadable record behind a held row.
