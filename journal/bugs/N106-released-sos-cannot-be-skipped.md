# N106: skipping an SOS that a mute had held moved its webhook back

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** Patching `after` to the message's slice got 200. The same message came again, and the next truck's SOS did not.

**Cause.** Only released messages with an `index` were known as such, so the cursor was taken for a replay.

**Fix.** A released message without one is known by its slice. It stays skipped until the slice in which it was due is done.

**Test.** `a_released_message_without_an_index_can_be_skipped`, in `api/tests/http/catching_up.rs`. It was seen to fail without the fix.
