# N1065: two presses with different times passed for one delivery

State: fixed. Found by an independent tester (a model), and by a model that read the ledger.

**How it showed.** A sender numbered its presses in the binary body as the manual said, and got four pages for six. A retry under the ID 1 paged twice.

**Cause.** The manual put the ID at bit 42, and the program at bit 43. So 2 and 3 were one ID. The ledger compared only the ID and the place.
With 21 bits and 256 remembered presses, that also hid about one press in 8,000 of a sender whose IDs are hashes.

**Fix.** The ledger compares the tracker's time too, if the row has one. The manual has the bit that every release has read, and that convoy's own senders write.
A delivery that an earlier release stored has no time, and is compared as before for its eight days.

**Cost.** A sender that gives its retry a new time pages twice.
A Kafka bridge gives the broker's time to an old row without a usable one, so such a row is also noted without its time. The ledger keeps twice as many deliveries for that.

**Tests.** `presses_with_different_times_count_*` in `triage/tests/corpus/alarms.rs`, which failed first. `a_binary_row_has_its_delivery_id_where_the_manual_says` takes its bits from the page.
