# F289: one inch mark holds a pipe's rows until they are late

State: fixed

**Found by** an independent tester (a model), on clients: the script `F289-inch-mark-holds-a-pipe.py`.

**How it showed.** A CSV row in a slow pipe ended in `6" pipes`. It and the next 15 rows were held, and 7 of 22 timely rows ended as `late`.

**Cause.** At a pause, [F73](F73-send-holds-a-pipe.md)'s reader counted quotes to see whether a record was cut short. The parser opens a quote only at a field's start. The count also knew only LF as a line end.

**Fix.** `closed_rows`, in `formats/src/text/csv.rs`, asks the parser itself. And an open quote is taken for a stray one as soon as a good row follows it, so no good row waits for another.

**Test.** `a_quote_holds_back_no_row_but_its_own`, in `formats/src/file/pipe_tests.rs`.

**Cost.** A lot with quotes is cut into records twice. If a pause falls between two stray quotes, the good rows between them are read, where a file would refuse them.
