# N84: truck joins gathering and tenant hears nothing

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** A tenant is not told when its truck joins a gathering that is already open.

**Cause, by reading.** The tenants' feed repeats the service's logic, and lacks this case.

**Expected failure.** `tests/known-bugs/open/N84-truck-joins-gathering-and-tenant-hears-nothing.py`.
