# N1176: tags are refused in the forms in which spreadsheets save them

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** Semicolons, tabs, a trailing separator, a line of spaces, UTF-16, and `WAHR` for true are each refused. None is misread.

**Cause,** as read. Tags have a reader of their own (`dispatch/src/tags/rows.rs`), which takes only commas, UTF-8 and English words.

**To try.** Use the positions' reader.

**Test.** [`open/N1176-tags-from-a-spreadsheet-are-refused.py`](../../tests/known-bugs/open/N1176-tags-from-a-spreadsheet-are-refused.py), an expected failure.
