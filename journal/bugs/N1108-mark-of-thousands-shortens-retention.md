# N1108: `retain 8,760h` keeps nine hours

State: fixed. Found by an independent tester (a model).

**Cause.** The parser of periods reads a comma as a decimal mark, and retention then deletes the rest for good.

**Fix.** A comma or a point before exactly three digits is refused, as `6m` is. `1.5h` still works.

**Test.** `a_period_is_never_guessed`.
