# N180: an accuracy with a unit in its header is ignored

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Under `accuracy (meters)`, `Accuracy (ft)` or `Accuracy (km)`, poor positions were saved.

**Cause.** None was a known name.

**Fix.** At first only names in metres were added to the list. Now a unit is taken off the name, by the table that values use, and goes with its column in every reader. A value's own unit wins. The names with a unit have left the list.

**Test.** `an_accuracys_header_may_spell_out_its_metres`, in `formats/tests/formats/spellings.rs`, seen to fail. So was `an_accuracys_header_may_name_another_unit`, as an expected failure. `each_accuracy_has_the_unit_of_its_own_text_or_else_of_its_own_name` covers two columns, and JSON.

**Cost.** A file with such a column is read without the fast path.
