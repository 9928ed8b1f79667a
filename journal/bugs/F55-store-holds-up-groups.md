# F55: a store that does not answer holds up the live groups and webhooks

State: fixed

**Found by** an independent tester (a model), on history, with the script `history/hung_store_holds_up_webhooks.py`.

**How it showed.** `/v1/groups` took 59 s, and so did new alerts on their way to a webhook.

**Cause.** One lock covered every read of groups, and was held while an old roster was fetched from the store.

**Fix.** The lock did two jobs, which are now apart. Readers of one slice share a fold, and wait for no other slice. Folds of old slices still take turns, to spare memory, but wait a second for one at most. Recent slices never do.

A read that doubled its patience for ever now ends after the try of 96 s.

**Test.** `a_silent_store_holds_up_no_live_groups`, in `node/tests/simulation/compaction/waits.rs`.

**Cost.** Several rosters can be in the making at once.
