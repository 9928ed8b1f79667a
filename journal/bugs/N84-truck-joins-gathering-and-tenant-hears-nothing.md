# N84: a tenant hears nothing when its truck joins an open alert

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** A truck joined a gathering. Its tenant got only a standing group, and later an `alert.closed`.

**Cause.** A slice is dealt out from the groups before it, which do not say whether one is an alert.

**Fix.** Triage notes a *visit* when a tenant comes to a group or leaves it, with the alert that is open. The feed raises that alert for
the one who comes, and closes it for the one who leaves, through the code that writes the service's lines. See also
[N85](N85-tenants-group-starts-twice-and-never-ends.md).

**Test.** `api/tests/http/tenant_feeds.rs` folds each tenant's feed and the service's over random slices with failovers, and compares them
after each slice. It was seen to fail.

**Cost.** One more entry in the ledger of assessments for each such change. Slices from 0.6.0 have none, and read as they did.
