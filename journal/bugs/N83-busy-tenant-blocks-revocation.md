# N83: a busy tenant blocks its own revocation, and everybody's changes

State: fixed

**Found by** an independent tester (a model), on release 0.6.0 with keys.

**How it showed.** After a tenant had saved one plan 6,971 times in 90 s, `convoy token revoke`, a mute and another tenant's tag
all got 429. 2 of 2 runs.

**Cause.** All entries of the ledger of actions shared 64 MiB between two filings, and a revocation needs an entry.

**Fix.** An entry's key says if a tenant's request made it, or if it takes rights away. Tenants have 32 MiB of their own, of which
each may fill an eighth of what is free: 3.6 MiB for the first, and some for the next however many flood. A revocation is always
admitted. The leader decides this before it logs the new command `Change`, so the rule can change again without a new format. Old
entries replay under the old limit.

**Test.** `node/src/control/ledgers.rs`: `busy_tenants_leave_room_for_others_and_nothing_keeps_out_a_revocation`.
`api/tests/http/tenants.rs` checks the keys.
The first was seen to fail under the old entries' rule.

**Cost.** A tenant past its share gets 429 for up to three minutes.

**What stays.** Entries for reads of positions count as the service's, since they are retried until they are taken. Each has about
200 bytes.
