# N416: a tenant lifts the service's corridor by tagging its truck

State: open

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it showed.** The service had a plan for a tenant's truck, and one for `cargo:steel` with another route. The tenant tagged the truck as steel, and it left its corridor with no alert.
By reading, it gains that plan's stop zones, its leave to enter risk zones and a limit in the default's place likewise.

**Cause.** A plan by tag is the service's, whoever set the tag (`Assignments::given`), and a truck may keep to any of the service's corridors.

**Test.** `tests/known-bugs/open/N416-*.py`, an expected failure. A tenant cannot change an owner or cargo that the service has set, which closes this for that truck.

**Weighed, not built.**

- Count such a plan as the tenant's. The tenant's own wide corridor would then lift it, which is N310 again for every fleet whose hauliers declare their cargo.
- Let it permit nothing against the service's other plans and watches. All tags from 0.6.0 count as the tenant's, and repeating one does not take it over. So the upgrade would raise
  `corridor` and `entry` for trucks on routes and in zones that the service itself had allowed by tag.

A sound fix needs the second, with a stored mark for tags that a tenant is known to have set, and that mark in a tag's tenure. Corridors, stops, entries and exits must then each tell three kinds of plan apart.
