# N114: `speed_kmph` is read as miles an hour

State: fixed

**Found by** an independent tester (a model).

**How it showed.** 36 km/h was stored as 16.09 m/s.

**Cause.** The name ends in `mph`.

**Fix.** `kmph` is tried first. `km/hr`, `km per hour`, `miles per hour` and `kts`, which were read as m/s, are known too.

**Test.** Seen to fail without the fix: `a_speed_has_the_unit_in_its_name`, in `formats/tests/formats/spellings.rs`.

**Cost.** None.
