# N393: with `--columns`, a lone row without GPS is cut at its commas

State: fixed

**Found by** an independent tester (a model), after the fix of N331. Release 0.6.0 stores nothing of such a row.

**How it showed.** `truck;TIME,5;0,0;0,0;sos,jamming` was stored as `jamming` of the vehicle `truck;TIME`, and the SOS was lost.

**Cause.** If no delimiter gave a fix, the first that gave the named width won. The row has as many commas as semicolons.

**Fix.** Among those, one comes first under which the line looks like a row: its time reads, or it has none and its place is two numbers.

**Test.** `a_lone_row_without_gps_is_not_cut_at_as_many_commas_as_it_has_delimiters`, in `formats/tests/formats/alarms.rs`, seen to fail.

**Cost.** None for a message whose first row gives a fix under its first fitting delimiter. Otherwise a line's cells are looked at once more.
