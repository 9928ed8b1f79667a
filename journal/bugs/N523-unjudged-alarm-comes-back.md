# N523: a late row that could not be sifted in time is misjudged

State: fixed. [The sifting](../expired-repeats.md) no longer hides a row that it has not judged, and deletion waits for it. No release had this.

**When.** Retention passes a late row's own time before the row has been [sifted](../expired-repeats.md). That takes a row that arrives just before
its expiry or just before a shorter period is ordered, or a store that is down from its arrival until then.

**How it shows.** If the row has an alarm and is a repeat, `export --late` has it once its first copy has expired. If it has no alarm and is no repeat,
`export --late` leaves it out from then on, though it is stored until its `received` time expires.

**The fix** would be a retention that waits for the sifting, and so for the store.
