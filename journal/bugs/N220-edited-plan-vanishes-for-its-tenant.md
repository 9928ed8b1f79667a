# N220: a plan that the service edits vanishes for its tenant

State: open

**Found by** a tester (a model) by reading, and then reproduced over HTTP.

**How it showed.** A tenant's plan leaves its list once a dispatcher has saved it.

**Cause.** [N81's fix](N81-tenant-deletes-the-services-plan.md) hides whatever the service saved last, since its note, zones or route may be secret.

**Fix.** None has been built. It needs a third author, whose plans a tenant may list without those fields but not change.

**Test.** `open_n220_*`, an expected failure.
