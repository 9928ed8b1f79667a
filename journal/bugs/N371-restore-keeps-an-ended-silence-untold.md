# N371: after a restore, a silent truck has no open alert at a webhook

State: fixed

**Found by** an independent tester (a model). It came with the fix of [N318](N318-restore-leaves-webhook-alerts-open.md).

**How it showed.** A truck was silent at the backup, came back, and went silent for good. After the restore, `alerts.voided` closed the second silence, and the first was not sent again.

**Cause.** The endpoint's memory took what it had told before the backup to be still open at the receiver.

**Fix.** After `alerts.voided`, each open silence or breach that it had told is sent again as released. That gives it an ID of the restore: see [N372](N372-released-alert-outlives-a-restore.md).

A tenant's endpoint follows a feed, and remembers nothing. So its open alerts are taken from triage's assessments as of the backup, once for all tenants (`dispatch/src/webhooks/tenants/outlasting.rs`).

**Tests.** Both `tests/known-bugs/cluster/fixed/N371-*.py`, seen to fail.

**Cost.** A receiver that still has such an alert open gets its start twice, with one `data.id`. A tenant also gets the start of one that is older than its endpoint.

**Limits.** Groups and episodes are not sent again. By reading, they outlive a restore only if its backup is a few minutes old.
