# N305: an accuracy of `500-1000 m` is ignored

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Such positions were saved, but refused with an en dash.

**Cause.** Only spaces and signs beyond ASCII parted two numbers.

**Fix.** So do `-` and `+/-`.

**Test.** `two_numbers_in_an_accuracy_are_not_joined`, in `formats/tests/formats/spellings.rs`, seen to fail with the new cases.

**Cost.** None.
