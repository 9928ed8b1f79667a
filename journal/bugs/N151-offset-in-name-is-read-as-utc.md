# N151: `Time (-05:00 UTC)` is read as UTC

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Despite `--time-zone`, such a column was stored five hours early, with exit 0. 0.6.0 was right.

**Cause.** N116's fix looked for an offset only just after a leading `UTC`.

**Fix.** A name with a number other than `ISO 8601`, or with `plus`, `minus`, `offset` or `local`, does not mean UTC.

**Test.** Seen to fail without the fix: `a_time_whose_name_has_an_offset_from_utc_is_local`, in `formats/tests/formats/spellings.rs`.

**Cost.** `gps1_time_utc` follows `--time-zone`, as in 0.6.0.
