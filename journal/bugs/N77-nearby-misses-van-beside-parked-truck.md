# N77: nearby misses van beside parked truck

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** `nearby` misses a vehicle beside a parked one that reports every two minutes.

**Cause, by reading.** Not yet confirmed.

**Expected failure.** `tests/known-bugs/open/N77-nearby-misses-van-beside-parked-truck.py`.
