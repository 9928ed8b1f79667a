# F107: a webhook shows a problem that is over

State: fixed

**Found by** an independent tester (a model), on connectors, with the script `connectors/stale-webhook-problem.py`.

**How it showed.** `problem` stayed after the filter had been changed to leave the stuck message out.

**Cause.** That of [V15](V15-failing-shown-for-ever.md): only a delivery cleared it.

**Fix.** Finishing a slice clears it too.

**Test.** `a_failure_is_no_longer_shown_once_its_message_is_not_due`, in `api/tests/http/catching_up.rs`.

**Cost.** None.
