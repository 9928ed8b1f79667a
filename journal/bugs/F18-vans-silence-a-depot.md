# F18: ten vans anywhere in the fleet switched off everybody's detour and halt alerts

State: fixed

**Found by** an independent tester (a model), writing a customer's stories, with the script `customer/vans-silence-routes.py`.

**How it showed.** A depot with 690 trips on one road raised nothing for a truck that left it and stood in a field, while ten vans made deliveries 100 km away.

**Cause.** The bits that an alert needs rose with one rate of straying for the whole fleet, without a ceiling. Vans stray all the time, and the penalty passed all the evidence that a truck can give.

**Fix** (`novelty.rs`). A trip is classed when it sets out, by whether its origin has habits, and each class has its own rate. The rest of the fleet can lower the threshold of the
habitual class, and never raise it. Besides, a company with a long habit of its own has a ceiling, which is nothing at 32 trips. That covers a depot that also sends vans.

**Test.** `vans_that_go_anywhere_do_not_silence_a_depot_with_few_trips_or_many`, in `routes/tests/routes/learning.rs`. It also bounds the false alerts on the vans.

**Cost.** One more search when a trip starts. In the tables, with the other changes: see [route-rules-2](../route-rules-2.md).

**What failed.** The figures are from the tuning seed of the `peak` preset's second hour, where 0.4.0 flags 174 normal trips and finds 130 of 162 anomalies.

| tried | flagged | found |
|---|---|---|
| class by the company at the fork: habitual if any three trips from its origin share a destination | 248 | 141 |
| class by the origin (kept, with six trips for three) | 156 | 137 |
| the same, counting every stray of the habitual class, and not only those from thin companies | 112 | 130 |

The first took every young depot for a regular one. The last looks better here, but real anomalies then raise the threshold: with 12% of them in the history, the detours found
in time fell from 94% to 84%. With wholly separate rates, two stories with 14 trips lost their alerts, since an origin's first trips no longer counted towards its regularity.

**What remains.** A depot with fewer than six trips is classed with the vans.
