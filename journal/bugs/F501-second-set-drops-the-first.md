# F501: of two quick `admin set` orders, the second erases the first

State: fixed

**Found by** an independent tester (a model), on the core, with the script `F501-second-set-drops-the-first.py`.

**How it showed.** One clock was 0.9 s slow, and another node died. An order just after a close got slice n+3, and one 0.6 s later got n+2. A change replaces all later ones, so the first was lost.

**Cause.** The agreed time is that of the second of three clocks, and of the slower of two. So it can step back by the tolerance.

**Fix.** The time that orders and readers get stands still through a step back of up to 2 s (`shown_ms`, in `node/src/clock.rs`). Every node does so, and thus the next coordinator too. Seals still go by the agreed time.

**Test.** `a_setting_is_kept_by_the_next_order_although_the_time_steps_back`, in `simulation/orders.rs`, fails without the fix. The script passes.

**Cost.** Dates may be up to 2 s ahead of the agreed time, until that catches up.

**What remains.** By reading, the same can follow a larger step back of most clocks, or a coordinator that has started since the step and takes the second order within a second of the first.

**Tried and failed.** We first tried to show it with a failover between the orders, at 12 spacings. The simulation lost no order that way.
