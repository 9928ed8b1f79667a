# N1042: a zone of 10,000 positions leaves triage ever further behind

State: fixed. Found by two independent testers (models).

**Steps.** 100,000 trucks have a country as their secure zone, or 20,000 watched ones drive around one risk zone. A slice takes 30 to 40 s, and a theft was not raised after 250 s.

**Cause.** Each test walked the whole outline, and each fix was tested at five places, once for every later fix of 8 s. A corridor could skip no leg of a route that winds nearby.

**Fix.** Outlines and corridors have an R-tree (`rstar`) of runs of eight legs, which is built on first use. The exact tests are the old ones, so no answer changes.
A vehicle's answers are remembered for its slice (`guard/memo.rs`), and one answer serves a whole track that is clear of the edge.

The same mistake was in `zones_near`: one box around a track that jumps took in every zone between. It now takes a box for each run of real legs.

**Tests.** `the_index_gives_what_a_walk_round_every_ring_does` and `a_place_in_a_detailed_zone_costs_few_edges` in `dispatch/src/rules/shape.rs`, those of `guard/plan.rs`, and `a_zone_is_asked_about_a_fix_once_*`.
In the testers' scripts the theft is raised after 56 s, and the convoy reaches the webhook after 0.3 s.
