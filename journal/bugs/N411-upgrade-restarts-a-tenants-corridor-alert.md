# N411: the upgrade ends a tenant's corridor alert, and raises it again

State: fixed

**Found by** an independent tester (a model). It came with the alert for each side (N350).

**How it showed.** A truck had left its tenant's corridor under 0.6.0. After the upgrade its alert ended as "no longer off its plan", and another began under a new ID.

**Cause.** A plan of 0.6.0 counts as the service's until its author has been looked up. Then it changed sides, and its alert did not. The same happened when the service saved a tenant's plan again.

**Fix.** A side that has no corridor left hands its alert to the other, if that has none and its corridor is not kept (`Detours::follow`).

**Test.** `a_corridors_alert_goes_on_when_its_plan_changes_sides`, which failed before.

**Cost.** If a truck was off both sides' corridors under 0.6.0, its alert goes on for the service's, and the tenant's may get one of its own.

**Not built.** Judging a plan of unknown author for both sides. One that turns out to be the service's could meanwhile raise a truck that is on another of the service's routes.
