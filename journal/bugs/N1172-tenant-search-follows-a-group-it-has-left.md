# N1172: a tenant's search tells it when strangers parted

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** A tenant's truck leaves a convoy after 5 minutes, and the strangers part after 15. `until` omits the alert though it has ended for the tenant, and a few searches give the time at which the strangers parted.

**Cause,** as read. `Search::seen` (`dispatch/src/incidents/search.rs`) gets the whole group's close.

**To try.** Place a tenant's row at the slice in which it left.

**Test.** [`open/N1172-tenant-search-follows-a-group-it-has-left.py`](../../tests/known-bugs/open/N1172-tenant-search-follows-a-group-it-has-left.py), an expected failure.
