# V9: a write whose answer is lost is made again on the next node

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** One note was stored twice, one click made two mutes, and a rename that had worked was reported as failed.

**Cause.** The page tries each node in turn, and nothing told a second try from a second wish.

**Fix.** The page gives each write an `Idempotency-Key`. A receipt is committed together with the change, in `store::change` and
with actions, and only if it does not exist. A request whose receipt exists, before its handler or after that has failed, gets
208. Receipts are swept after ten minutes. They hold no answer, so the page words its message without counts, and fetches a new
webhook's secret again.

**Test.** `dispatch/browser/colleagues.test.js`: "a mute, a rename and a note whose answers are lost are each made once".
`an_empty_change_gives_the_secret_whose_answer_was_lost`, in `api/tests/http/webhooks.rs`, shows that the secret can be had after a 208.

**Cost.** One more read for each write from the console. Receipts wait for cluster version 2. During the upgrade, a new page
cannot write through another node that still runs 0.4.0, which refuses its headers; it tries the next. An import of tags is saved
in parts, so a repeat before its last part saves the same rows again.

**Tried and failed.** At first every commit of actions had a receipt, even one that stored nothing because a colleague had come
first. The refusal then turned into a 208. An existing browser test caught it.
