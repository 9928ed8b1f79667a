# N178: `off` or `nein` in the alarm column is a grave alarm

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Each such row was stored with the alarm `other`.

**Cause.** Any unknown word is an alarm, and the words for no were too few.

**Fix.** `on` and `off`, and yes and no in some more languages, are truth values. Other unknown words are still alarms, since a real one must not be lost.

**Test.** `a_switch_that_is_off_or_a_no_in_another_language_is_no_alarm`, in `formats/tests/formats/alarms.rs`, seen to fail.

**Cost.** None.
