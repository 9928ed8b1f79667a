# N435: a CSV file with 50 lines of titles was refused

State: fixed

**Found by** an independent tester (a model). 0.6.0 has it too.

**How it showed.** The manual allows 50, and `scan` took 49.

**Cause and fix.** The header counted as one of them (`formats/src/text/csv.rs`). It no longer does.

**Test.** `fifty_lines_of_titles_may_precede_the_header`, which was seen to fail.

**Cost.** None.
