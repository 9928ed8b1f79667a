# F119: a second header with something else in the vehicle's column is read past

State: fixed

**Found by** an independent tester (a model), on the fixes to the readers: the script `reader-fixes/second-header-moves-the-vehicle.py`.

**How it showed.** After `vehicle,time,lat,lon,driver` and some rows came `driver,time,lat,lon,registration`. The later rows were saved under
their drivers, with exit 0. Likewise a `battery` became the speed. 0.4.0 has it too.

**Cause.** To spare lines of labels, a field that the second header did not name counted as unchanged, and so did any name for a vehicle.

**Fix.** Labels are now known by their place (F117). Any other header must have every field that is read in the same column, the speed in
the same unit, and for the vehicle the same name or two clear ones. It may add a speed or a heading, but no mark that changes a position.

**Test.** `formats/tests/formats/accounting.rs`: `a_second_header_may_put_nothing_else_in_a_column_that_is_read`.
`joined_files_must_have_the_same_columns` let `Name of truck` pass below a row, which cannot be told from `driver`. That line is now tested
under the header.

**Cost.** Joined files fail if the second calls a column by a name that the reader does not know, or the vehicle by another vague one,
even where it means the same. The message says to read the parts separately.
