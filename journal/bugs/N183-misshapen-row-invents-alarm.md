# N183: a misshapen row invented an alarm

State: fixed. No release has it.

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** A CSV row with a field too few or too many raised a grave alarm, since its cargo read `general`, or its note `accident`. A short row with the alarm `panic` lost it without a word.

**Cause.** `refuse_misshapen` counted columns from both ends of the row, and took any known name that either count found.

**Fix.** `sure_place` picks one cell. A short row is counted from its start, and from its end only where that leads to no column of free text. A long row is counted from the side that has no such column, or from its end after a decimal comma. A name that only the other count finds, or an unknown word in the picked cell, gets `alarm_lost`.

**Test.** `a_misshapen_row_takes_no_word_*`, in `formats/tests/formats/alarms.rs`. It was not run without the fix. The tester's script fails without the fix, and passes with it.

**Cost.** A refused row that had no alarm can get `alarm_lost`. A real alarm that is in doubt is refused with that code, and not raised.
A short row that has lost a field in its middle is the same input as one that leaves off its last. So if its next column then holds just an alarm's name, that is still raised.
