# F37: a silence's end has the `webhook-id` of its start

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/silence-end-has-id-of-start.py`.

**How it showed.** A receiver that drops repeats never saw the end.

**Cause.** The ID was the slice and a digest of the incident. A new coordinator assesses the latest slice again, so a silence could end in the slice of its start.

**Fix.** Such an end has `e` before its digest, in place of `a`. All other IDs are unchanged, so that a message which is repeated across the upgrade keeps its ID.

**Test.** `a_silence_that_ends_in_its_first_slice_has_two_ids`, in `dispatch/src/webhooks/message.rs`.

**Cost.** None.
