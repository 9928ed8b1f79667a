# N113: an accuracy of 1,500 m is saved if it has thousands marks or a unit in words

State: fixed

**Found by** an independent tester (a model).

**How it showed.** `1.500,0`, `1 500`, `1'500` and `1500 meters` were saved, and `1.500` beside decimal commas was read as 1.5 m.

**Cause.** Only a comma could mark thousands, and what could not be read counted as no accuracy.

**Fix.** Spaces, apostrophes and either mark are read, as are metric units and feet. The row's latitude tells what a lone mark before three digits means. Other text still says nothing: to refuse it would lose every row of a file whose column holds `3D`.

**Test.** Seen to fail without the fix: `a_poor_accuracy_refuses_its_row_however_it_is_written`, in `formats/tests/formats/spellings.rs`. It holds JSON, CSV, Parquet and OsmAnd to one table.

**Cost.** A row with a decimal comma in its latitude, and an accuracy of `4.123` that means 4 m, is refused.
