# N115: `NULL` in CSV is saved as a vehicle

State: fixed

**Found by** an independent tester (a model).

**How it showed.** `NULL`, `\N`, `#N/A` and `NaN` each merged several trucks, with exit 0.

**Cause.** The ID was the one field in which those words were text.

**Fix.** In CSV, which has no null of its own, such a row has no ID. An export puts an apostrophe before such an ID, as before one that looks rounded, and it reads back.

**Test.** Seen to fail without the fix: `a_word_for_nothing_is_no_vehicle_in_csv`, in `formats/tests/formats/spellings.rs`.

**Cost.** A vehicle that is really named `NA` or `None` must be written `"'NA"` in CSV, also in exports of 0.6.0.
