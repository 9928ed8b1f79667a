# N179: `22-05` is read as ten at night, five hours west

State: fixed

**Found by** an independent tester (a model).

**How it showed.** `2027-01-08 22-05` was stored as 03:00 UTC on the next day.

**Cause.** That is valid ISO 8601, though nobody stamps a position with a whole hour.

**Fix.** It is refused as unreadable, so `--time-format` must say what it is.

**Test.** `minutes_after_a_hyphen_are_no_offset_from_utc`, in `formats/tests/formats/spellings.rs`, seen to fail.

**Cost.** None.
