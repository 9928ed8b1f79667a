# N237: a dead store stops a tenant's plain feed of new alerts

State: fixed

**Found by** a tester (a model), on the fixes of tenants' feeds. It is their regression, and in no release.

**How it showed.** With `history_local` at 10 minutes and a dead store, a tenant's feed got 503 from the first slice in which a tenant's truck joined a group.

**Cause.** That feed now needs triage's notes. Their reader began at the start of the hour, whose early files were in the store.

**Fix.** A query of a ledger can leave out the files that were written before a slice was published, which hold no note of that slice or a later one.

**Test.** `new_alerts_reach_feeds_and_webhooks_while_the_hours_first_file_is_in_a_dead_store`, seen to fail. For the node's choice of files, an assertion
in `a_year_of_files_keeps_the_checkpoint_small_and_expires_with_the_alerts`, not seen to fail.

**Cost.** One more field in a call of peer protocol 6.
