# N153: `received_utc` is read in `--time-zone`

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Beside `time_utc`, every fix seemed to arrive two hours before it was taken. `scan` found no convoy, with exit 0.

**Cause.** N116's fix heeded the name of the fix's time alone.

**Fix.** Both times go by their own names, through one function. A later header must agree on both.

**Test.** Seen to fail without the fix: `a_received_time_that_is_named_for_utc_is_read_in_no_other_zone`, in `formats/tests/formats/spellings.rs`.

**Cost.** Such rows leave the fast path, as for N116.
