# N103: a joined file's byte order mark becomes part of an ID, or costs its row

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With `cat a b | convoy send -`, CSV stored an SOS under U+FEFF and the ID, and JSON Lines refused its row. Both exited with 0.

**Cause.** Only the stream's first mark was taken off.

**Fix.** Marks are skipped at the start of any CSV record or JSON line. An export quotes an ID that starts with one. Zero bytes before a row, which the tester saw once, still become part of its ID.

**Test.** Seen to fail without the fix: `the_byte_order_marks_of_joined_files_change_no_row`, in `formats/tests/formats/spellings.rs`.

**Cost.** One comparison for each CSV row. It was not timed.
