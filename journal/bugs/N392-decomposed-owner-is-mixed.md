# N392: one owner in two Unicode forms counts as mixed owners

State: fixed

**Found by** an independent tester (a model), among variants of files. Release 0.6.0 has it too.

**How it showed.** A convoy of one haulier got 5 points for `mixed owners (2)`, since one row spelt its `ü` with a combining mark.

**Cause.** The priority compared owners in lower case by itself, and so missed the fix of W7.

**Fix.** The rules count the owners, by the `Phrase` that matches tags.

**Test.** `an_owner_is_the_same_whether_its_accents_are_composed_or_not`, in `dispatch/src/triage/ranking.rs`, seen to fail.

**Cost.** Such a group's priority differs by those points from what 0.6.0 published, if it is computed again.
