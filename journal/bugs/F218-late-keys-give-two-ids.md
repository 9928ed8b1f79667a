# F218: keys that first appear late in a file give one vehicle two IDs

State: fixed

**Found by** an independent tester (a model), who read the fixes to the clients: the script `late-keys-give-two-ids.py`. 0.4.0 has it too.

**How it showed.** After 10,000 rows of another source, a truck had rows with `device_id` and `imei`, and then rows with `imei` alone. It was read under both IDs.

**Cause.** [F75](F75-json-row-changes-its-key.md)'s count knows only the keys of the first block. Its second fix judged a later key in each block anew, since blocks are parsed side by side, and so gave different verdicts.

**Fix.** `formats/src/text/late.rs`. If a late key first appears beside a better one, its values are remembered. A row that has only that key is refused if its value has stood beside a better key twice.
From the block in which that begins, the file is parsed in order, so the result does not depend on where blocks are cut.

**Test.** `a_key_that_comes_late_in_a_file_stands_in_for_no_other_and_costs_no_source`, in `formats/tests/formats/meaning.rs`.

**Cost.** The rest of such a file is parsed on one thread, and the rows with that key off the fast path. Up to 500,000 values are kept for a key.

**Limits,** which are F75's. A late key that names vehicles before it stands beside a better one goes on naming them. So does an `id` that is a number, and a value that has not stood beside a better key twice.

**What was ruled out.** Barring the key by a count in its first block, for good. One odd row, or one source that has both keys, would then cost a later source all its rows, as in [F215](F215-mixed-sources-refused.md).
