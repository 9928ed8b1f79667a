# F350: a depot with many customers down one road hides a jammed truck

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes of [F198](F198-long-gap-hides-a-detour.md) and [F220](F220-halted-trucks-still-excused.md).

**How it showed.** With 12 customers 25 km beyond the turn, a gap of 6 minutes hid the detour in 10 runs of 10.

**Cause.** The search for a call walked the shared road once for each customer, and excused the truck when it had used up its 512 cells.

**Fix,** from cluster version 2. A walk ends where the truck could no longer have come back to where it is seen, and the bound is 4,096 cells.

**Test.** `many_customers_down_one_road_hide_no_detour` in `routes/tests/routes/silence.rs`.

**Limit.** A search that reaches the bound still excuses the truck.
