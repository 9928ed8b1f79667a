# N116: `time_utc` is read in `--time-zone`

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Beside a local `server_time`, which needs that flag, every fix was stored 7,200 s off.

**Cause.** The name chose the column, but not its zone.

**Fix.** A time whose name starts or ends with UTC or GMT is read in UTC, unless its value has an offset. It needs no flag.

**Test.** Seen to fail without the fix: `a_time_that_is_named_for_utc_is_read_in_no_other_zone`, in `formats/tests/formats/spellings.rs`.

**Cost.** Such rows leave the fast path, unless `--time-zone` is UTC, or is absent and the values have offsets.
