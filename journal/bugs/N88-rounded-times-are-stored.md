# N88: times such as `1.799448E+12` are stored up to 35 minutes off

State: fixed

**Found by** an independent tester (a model).

**How it showed.** 30 fixes of five minutes were stored at one instant, with exit 0.

**Cause.** The check wanted a capital E and at most 11 characters.

**Fix.** A time with `E+` or `e+` is refused if it lacks whole digits and has under ten, which the second needs in any unit. With a unit in `--time-format`, eight do, for writers that only drop the last zeros. Java's form, with no plus, is exact, and is still read.

**Test.** Seen to fail without the fix: `a_time_that_has_lost_its_seconds_to_an_exponent_is_refused`, in `formats/tests/formats/spellings.rs`.

**Cost.** Exact times that lack their last zeros were refused too. N150 narrows the rule.
