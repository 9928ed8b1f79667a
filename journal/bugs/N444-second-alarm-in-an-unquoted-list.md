# N444: `door,sos` without quotes keeps `door`, and drops the SOS without a word

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 drops both.

**How it showed.** The CSV row was refused as too long, "the alarm door is stored all the same", and `send` exited with 0.

**Cause.** A misshapen row's alarm was taken from one cell.

**Fix.** If the header has no column of free text, the surplus cells' alarms are kept too. If it has, they may be somebody's words, as in "accident, A7 closed", and are left out.
But an SOS among them is kept, since the row is an alarm's anyway.

**A failed attempt** gave such a row `alarm_lost`. A second tester found that this also lost its sure alarm, such as `powerCut`.

**Test.** Four cases in `a_misshapen_row_takes_no_word_of_another_column_for_its_alarm`. The first was seen to fail.

**Cost.** None.

**Limit.** Beside a column of free text, a second alarm other than `sos` is left out. The row's refusal names only the one that is stored.
