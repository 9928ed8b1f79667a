# N263: the upgrade changed the words of published events

State: fixed

**Found by** upgrading three nodes from 0.6.0 while 288 trucks broke rules at staggered times.

**How it showed.** Each `guard.ended` of an `entry` that 0.6.0 had published had another `explanation` afterwards. By reading, so had the reason of a suspect group.

**Cause.** Those words are made from a stored code at each read, and two fixes had changed them.

**Fix.** The old codes keep their words, and the new words have new codes.

**Test.** `an_end_that_release_0_6_0_has_published_keeps_its_words`, in `triage/tests/corpus/alarms.rs`.

**Cost.** None.
