# F40: an end's message has twice the priority that the list shows

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/end-message-priority-not-halved.py`.

**How it showed.** 50 in the message, and 25 in the list.

**Cause.** Only the list halved it. The message also often had the assessment before the last, since closed alerts were assessed after the webhooks had gone ahead.

**Fix.** An end's message halves it, and closed alerts are assessed first, with the new ones.

**Test.** `an_end_has_half_the_priority`, in `dispatch/src/webhooks/message.rs`.

**Cost.** A receiver sees a lower number in ends. Ends wait for their assessment as starts do, up to 250 ms.
