# F118: rows with quoted decimal commas vanish above the header

State: fixed

**Found by** an independent tester (a model), on the fixes to the readers: the script `reader-fixes/quoted-decimal-commas-above-header.py`.

**How it showed.** Ten rows such as `a,2027-01-07T13:50:00Z,"52,11","13,41"` above the header were neither saved nor refused. 0.4.0 has it too.

**Cause.** The fix of F5 cut such lines at every delimiter, so that a stray quote could hide nothing. That left `"52` and `11"`, which are no numbers.

**Fix.** A pair of quotes at the two ends of a field now holds it together, and any other quote is still text. The guard against stray
quotes cuts lines in the same way, and had the same gap.

**Test.** `formats/tests/formats/accounting.rs`: `rows_with_quoted_decimal_commas_are_counted`.

**Cost.** None known.

**What was ruled out.** The strict reader of records: it gives up on a line with a stray quote, which is the line that the guard must judge.
