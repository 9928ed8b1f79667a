# N416: a tenant lifts the service's corridor by tagging its truck

State: fixed by [one past for all rules](../one-past-for-all-rules.md). What follows is from before.

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it showed.** The service had a plan for a tenant's truck, and one for `cargo:steel` with another route. The tenant tagged the truck as steel, and it left its corridor with no alert.
It gained that plan's stop and secure zones, its leave to enter risk zones and a limit in the default's place likewise.

**Cause.** A plan by tag is the service's, whoever set the tag (`Assignments::given`), and a truck may keep to any of the service's corridors.

**Fix.** Three spare bits of a tag's flags say that a tenant has set it. A plan by such a tag is *declared*, and has a tenure of its own.
If the service guards the truck without its declared plans, it is judged with and without them, and the graver finding counts (`Scene::strictly`).

**Weighed, not built.**

- Count such a plan as the tenant's. The tenant's own wide corridor would then lift it, which is N310 again for every fleet whose hauliers declare their cargo.
- Count the tags from 0.6.0 as declared. Their author is not known, so the upgrade would raise `corridor` and `entry` on routes and in zones that the service itself had allowed by tag.

**Test.** `a_tenants_tag_lifts_none_of_*`, `a_tag_is_declared_from_*` and `tests/known-bugs/cluster/fixed/N416-*.py`.

**Cost.** A service that watches a truck and lets its haulier declare the cargo now gets the alerts that the cargo's plan used to excuse, such as `entry` into a zone of risk.
A tag that a tenant set under 0.6.0 keeps its old effect until it is changed. `scan` knows no authors, so it takes all tags for the service's.

**What is left.** A tag's secure zone ends an open `exit` of the service's other plan if the truck stands in it, which [N476](N476-exit-from-a-declared-zone-is-hidden.md)'s fix brought back. If the tag is then changed, the truck drives off unguarded.
`tests/known-bugs/cluster/fixed/N416-*.py` shows it. Each side needs its own stay and its own alert, which is a new stored format.
