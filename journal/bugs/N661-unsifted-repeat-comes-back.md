# N661: a late repeat that could not be sifted comes back

State: open. It is what [the fix](../expired-repeats.md) of [N118](N118-expired-fix-comes-back.md) leaves, and was found by reading. No kept position is hidden or lost.

A repeat appears in `export --late` if its first copy is deleted before the repeat is listed. Deletion waits for the list, except in these cases.

- The sifter is over 20 minutes behind: the store is down, or the first pass after the upgrade is long.
- A disk is nearly full, so that deletion waits for nothing.
- The repeat's list is lost, or a late file of the same step is.
- An order sets or shortens the period in the instant in which the repeat is being committed. If the first copy is in another shard than the vehicle's founder, that instant is the sifter's poll of 4 s.
- The repeat had come back before the upgrade.

After such an order, exports can also show an unsifted repeat until the sifter's next step, some seconds later, if its first copy is over 20 minutes older than the new start.

**A fix** of the first two would let a dead store stop retention, or a disk fill up. That is worse than a repeat.
