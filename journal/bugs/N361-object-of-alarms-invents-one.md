# N361: an object of alarms that were off raised one

State: fixed

**Found by** an independent tester (a model), as a lead.

**How it showed.** `"alarms":{"sos":false}` was stored as `other`, which is grave, on every row.

**Cause.** The object was read as a list of words, and `sosfalse` is no known name.

**Fix.** A JSON object is read by its members, on every way in (`formats/src/row/mod.rs`). One whose value says no is no alarm. Any other gives the names in its key and value, or else `other`.

**Test.** `an_object_has_the_alarms_that_it_does_not_deny`, in `formats/tests/formats/alarms.rs`, was seen to fail without the fix.

**Cost.** `{"sos":true}` is now stored as `sos`, and `{"door":true}` as `door`, which is not grave. Both were `other`.
