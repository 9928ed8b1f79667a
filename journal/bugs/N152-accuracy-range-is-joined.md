# N152: an accuracy of `5–10 m` is read as 510 m

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Rows with `5–10 m`, `25 ± 5 m` and `5~10` were refused as inaccurate. 0.6.0 stored them.

**Cause.** N113's fix dropped every space, tilde and byte outside ASCII, also between two numbers.

**Fix.** Only a space or apostrophe before exactly three digits joins them. At any other such gap the first number counts, with the last unit, so `500–900 m` still refuses its row.

**Test.** Seen to fail without the fix: `two_numbers_in_an_accuracy_are_not_joined`, in `formats/tests/formats/spellings.rs`.

**Cost.** None. A range with an ASCII hyphen still says nothing.
