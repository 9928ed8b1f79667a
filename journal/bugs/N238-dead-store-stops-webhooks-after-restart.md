# N238: a dead store stops webhooks after a restart

State: fixed

**Found by** a tester (a model).

**How it showed.** With `history_local` at 10 minutes and a dead store, a restarted coordinator sent none of 18 new events, and `triage=true` got 503.

**Cause.** As in [N237](N237-dead-store-stops-tenants-plain-feed.md), assessments were read from the start of the hour.

**Fix.** A webhook reads no file that was written more than 18 slices before its cursor. One that is further behind than `history_local` still waits for the store.

**Test.** That of N237. It was seen to fail at the feed, which it tries before the webhook.

**Cost.** None.
