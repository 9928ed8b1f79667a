# F250: the first JSON row decides the type of every `id`

State: fixed

**Found by** an independent tester (a model), who read the fixes to the clients: the script `first-id-decides-its-type.py`. It was never released.

**How it showed.** One carrier numbered its rows with `id`, but its first row had `"id":null`. A second carrier, with a text `id` alone, then had all its rows refused. And rows of the first that lacked their `vehicle_id` were saved under their row numbers.

**Cause.** The fix of [F215](F215-mixed-sources-refused.md) took the type once for each set of keys, from its first row, and took null for text.

**Fix.** The type of `id` is part of a row's shape, on the fast path too, so each row counts under its own. Null is a third type, which bars neither of the others.

**Test.** `each_row_has_its_own_type_of_id`, in `formats/tests/formats/meaning.rs`.

**Cost.** The fast path makes one more comparison for each key. We did not measure it.
