# N85: a tenant's group starts twice, and its alert never closes

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** A truck left a convoy, came back and left for good: two `group.started` under one ID, and no `alert.closed`.

**Cause.** Nothing remembered who had been in a group, and entries went only to those who were in it then.

**Fix.** Triage keeps the tenants that have left each open group, and notes a return in a [visit](N84-truck-joins-gathering-and-tenant-hears-nothing.md).
A return is then a `group.changed`. A tenant that has left gets no `group.ended`: its end is the change in which `strangers` equals `size`.

Three designs were weighed and not built. An ID for each stay needs the stay's start in `/v1/groups` and on the board too. Searching the
feed back to the group's birth may read days of it. Never starting a group for a late joiner would break programs that wait for a start.

**Test.** `api/tests/http/tenant_feeds.rs` folds each tenant's feed and the service's over random slices with failovers, and compares them
after each slice. It was seen to fail.

**Cost.** Any tenant's request now starts triage. A tenant's feed waits for triage, also without `triage=true`, on pages in which a tenant's
vehicle joins a group. A group still starts again if the file with the visit is lost. See also [N241](N241-tenants-group-starts-twice-before-triage.md).
