# N1109: `Point::moved_m` overflows

State: fixed. Found by a model that reviewed the code, with a build that had overflow checks.

**How it showed.** A guarded vehicle's wild fix made the guard reckon beyond the pole. A release wrapped to another latitude. No harm was seen.

**Fix.** The step ends at the pole. CI's tests now run with overflow checks and debug assertions.

**Test.** `a_step_of_any_length_ends_on_the_globe`.
