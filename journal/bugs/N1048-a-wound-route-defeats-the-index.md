# N1048: a route that is wound round its truck defeats the index

State: open. Found by [the benchmark](../triage-at-the-limits.md), which was written to look for it.

**Steps.** A tenant's routes circle 100 fast trucks fifty times, 30 m beyond the corridor's reach. Every place is then measured against thousands of legs, which takes 1 s of each slice.

**Cause.** The box around a place's reach meets most of such a circle. The tenant's quota bounds the work, at 25,000 positions for 100 vehicles. But all tenants together have 375,000 positions, so about ten that did this at once would make triage fall behind. That was not run.

**What would mend it.** Count the legs that each tenant's corridors cost in a slice, and have its trucks take turns beyond a budget. A better index would only move the worst case nearer to the corridor's edge.

**Test.** `open_n1048_*` in `triage/src/guard/plan.rs`.
