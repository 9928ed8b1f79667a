# N64: renaming a secure zone ends an `exit` for good

State: fixed

**Found by** an independent tester (a model).

**How it showed.** After `PATCH /v1/zones/yard`, a truck 6 km away was said to be back in a secure zone.

**Cause.** The guard remembered the zone by its name, and forgot it once no plan had that name.

**Fix.** It also remembers a place in the zone. When the name goes, the secure zone that holds that place takes over. Forbidden zones are followed in the same way.
A rename also pinned the old names of the zones of risk for triage that was behind. It pins nothing.

**Test.** `saving_a_plan_again_or_renaming_its_zone_changes_no_alert`, in `dispatch/src/rules/replaced_plans.rs`, and `renaming_a_zone_changes_no_alert`, in `triage/tests/guard`, which was seen to fail with no zone taking over. The pin has no test.

**Cost.** None.

**Left.** By reading: if triage is behind, and a plan is changed and then its zone renamed before it catches up, the pinned plan still has the old name.
