# N304: `off` in a list is the alarm `other`

State: fixed

**Found by** an independent tester (a model).

**How it showed.** `["off"]`, `["FALSCH"]` and `off;off` were stored as alarms.

**Cause.** Only the whole text was tried as a truth value.

**Fix.** Each item is.

**Test.** `each_item_of_a_list_may_say_that_there_is_none`, in `formats/tests/formats/alarms.rs`, seen to fail.

**Cost.** None.
