# F452: a title in brackets above a slow pipe's header ends `send`

State: fixed

**Found by** an independent tester (a model), on clients: the script `F452-bracket-title-ends-a-pipe.py`.

**How it showed.** After the line `[INFO] connected, waiting` and a pause, `send -` failed for want of a header. The same bytes with no pause were saved.

**Cause.** The test for having read enough took any comma after a `[` for the end of a JSON row. The choice of the format was stricter.

**Fix.** `formats/src/file/text.rs`. Both use one rule for the start of an array.

**Test.** `a_title_in_brackets_is_not_taken_for_a_row_of_an_array`, in `formats/src/file/pipe_tests.rs`.
