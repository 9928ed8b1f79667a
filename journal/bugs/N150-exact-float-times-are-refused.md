# N150: exact times such as `1.79948891e+09` are refused

State: fixed, as far as the input allows: see [readers and tokens](../readers-and-tokens.md). What follows is from before that.

**Found by** an independent tester (a model).

**How it showed.** Of 200 times in a float's shortest form, as Go prints it, each that ended in a zero was refused as rounded. 0.6.0 stored all.

**Cause.** N88's fix wanted ten digits, and that form drops its last zeros.

**Fix.** In part. With a small `e` and no zero before it, eight digits do. Of times in whole seconds, 1 in 1,000 is still refused and counted, in place of 1 in 10. With `--time-format`, none is.
Those have the very text that `%e` or `%g` gives a rounded time, so no rule on one row tells them apart. Undoing N88 would be worse: it stored whole files up to 35 minutes off, in silence.
The column's other rows could tell, but blocks are read apart, and a message may hold one row. That was not tried.

**Test.** Seen to fail without the fix: `an_exact_time_may_lack_its_last_two_zeros`, in `formats/tests/formats/spellings.rs`. The rest is shown by `open_N150_an_exact_time_may_lack_any_number_of_zeros`.

**Cost.** A time that was rounded to eight or nine digits with a small `e`, as by `%.8g`, is stored up to 50 s or 5 s off, as in 0.6.0. With `--time-format`, so is a coarser one that ends in no zero, by more.
