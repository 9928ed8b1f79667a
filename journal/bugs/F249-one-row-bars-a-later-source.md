# F249: one odd JSON row bars a later source for the rest of a file

State: fixed

**Found by** an independent tester (a model), who read the fixes to the clients: the script `one-row-bars-a-later-source.py`. 0.4.0 does not have it.

**How it showed.** A file began with 10,000 rows that had `vehicle`, one of them with an `imei` too. The 30,000 rows of a second carrier followed, with `imei` alone. All of those were refused, each with its reason.

**Cause.** [F75](F75-json-row-changes-its-key.md)'s count, in `formats/src/text/keys.rs`, ends with the first block. There `imei` was passed over once and never taken, which bars it for good.

**Fix.** A key that no row of the first block relies on, and that just one of its 100 or more good rows has, is not barred. It goes to [F218](F218-late-keys-give-two-ids.md)'s watch on values, as it would if those rows had come a little later.
So a row is still refused if its own value has stood beside a better key twice. A slow pipe reads its earlier rows again for their values, each time that it chooses its keys anew.

At first up to 1% of the rows could have the key, which was [F361](F361-row-uuid-stands-in.md).

**Tests.** `an_odd_row_costs_no_later_source` and `one_odd_row_bars_no_key_but_two_do`, in `formats/tests/formats/meaning.rs`, and `the_values_of_odd_rows_are_remembered_across_pauses`, in `formats/src/file/pipe_tests.rs`.

**Cost.** A file with such a key is parsed on one thread. A source with a single row in the first block has F218's limit: a later row without its better key is saved under the lesser one, unless that value was seen twice.

**What is left** is [F215](F215-mixed-sources-refused.md)'s: a key that two or more rows have beside a better one still bars a source that has only that key.

**What was ruled out.** Watching every key that the first block never took. That would parse many ordinary files on one thread, and let `trip_id` stand in on each new trip.
Going on with the count through the file: the later source would lose as many rows as there had been odd ones.
