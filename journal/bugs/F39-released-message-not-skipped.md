# F39: a released message cannot be skipped

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/released-message-cannot-be-skipped.py`.

**How it showed.** Patching `after` to the message's `SLICE.INDEX` left the endpoint stuck at it.

**Cause.** A released message has its event's old cursor, so the patch moved the endpoint back.

**Fix.** A failure records which released messages are in flight. A patch to one of their cursors marks it as skipped and leaves the endpoint where it is. Any other earlier cursor is a replay, as before.

**Test.** `a_released_message_can_be_skipped`, in `api/tests/http/catching_up.rs`.

**Cost.** A replay cannot start at exactly the cursor of the message that is failing.
