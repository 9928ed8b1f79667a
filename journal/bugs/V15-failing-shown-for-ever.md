# V15: a working webhook shows as failing

State: fixed

**Found by** an independent tester (a model), on the console.

**How it showed.** After a filter was narrowed past a stuck message, the old problem stayed until the next delivery.

**Cause.** Only a delivery cleared it.

**Fix.** Finishing a slice clears it too.

**Test.** `a_failure_is_no_longer_shown_once_its_message_is_not_due`, in `api/tests/http/catching_up.rs`. The tester's steps were not repeated in a browser.

**Cost.** None.
