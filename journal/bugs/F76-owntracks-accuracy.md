# F76: OwnTracks' accuracy and message types are passed over

State: fixed

**Found by** an independent tester (a model), on clients: the script `clients/owntracks-accuracy.py`.

**How it showed.** Five phones with `acc: 2500` at one cell tower were a group. Messages about regions were saved as positions.

**Cause.** The table of names knew OwnTracks' `tst`, but neither `acc` nor `_type`.

**Fix.** `acc` is the last resort among the names of the accuracy, so any clearer column outranks it. Where it is the ignition, its
0, 1 or `ON` passes. A `_type` of `transition` or `waypoint` refuses the row. That name is matched exactly, since a column `type` is
common. An accuracy of `1500 m`, `1.5km`, or `1,500` in a row with decimal points had also passed as good, and is now read.

**Test.** `formats/tests/formats/meaning.rs`: `owntracks_messages` and `an_accuracy_may_have_a_unit_or_thousands`.

**Cost.** A file whose only such column is an `acc` that means something else, with values over 200, needs `--accuracy-m-max`. The
refusal says so. Rows with `_type` do not take the fast path.

**What was ruled out.** Refusing every `_type` but `location`: search engines' exports have `_type: "_doc"` on good rows.

**Since then.** An independent tester (a model) saw that `ACC`, the ignition, beside `acc` made a file ambiguous, which 0.4.0 read.
The name in lower case now wins; `owntracks_messages` tests it.
