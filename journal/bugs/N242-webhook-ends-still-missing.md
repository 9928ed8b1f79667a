# N242: some webhooks still get no end

State: open

**Found by** an independent tester (a model).

**How it showed.** A tenant's webhook got no `group.ended` for a convoy that parked before it parted. Nor did an `every_change` endpoint that was first told of a group by a change.

**Cause.** By reading: a tenant's page drops every event of a standing group, and a change that is sent is not remembered as told.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/open/N242-*.py`.
