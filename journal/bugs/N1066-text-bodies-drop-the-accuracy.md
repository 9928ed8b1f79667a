# N1066: `send` dropped the stated accuracy from text bodies

State: fixed. Found by an independent tester (a model), on a cluster.

**How it showed.** With `--body csv`, `json-lines` or `json-array`, a parked truck's drift raised `exit`, though its fixes stated 150 m.

**Cause.** `body::encode` had no column for it.

**Fix.** A text body has `accuracy` if any of its fixes states one. Exports are unchanged.

**Test.** `a_stated_accuracy_survives_every_body` in `formats/tests/formats/alarms.rs`.
