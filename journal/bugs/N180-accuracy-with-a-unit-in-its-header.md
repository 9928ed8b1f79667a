# N180: an accuracy with a unit in its header is ignored

State: partly fixed

**Found by** an independent tester (a model).

**How it showed.** Under `accuracy (meters)`, `Accuracy (ft)` or `Accuracy (km)`, poor positions were saved.

**Cause.** None was a known name.

**Fix.** Names in metres are known. Other units need a scale for each column in every reader, which has not been tried.

**Test.** `an_accuracys_header_may_spell_out_its_metres`, in `formats/tests/formats/spellings.rs`, seen to fail. The rest is `open_n180_*`.

**Cost.** None.
