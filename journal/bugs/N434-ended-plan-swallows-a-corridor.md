# N434: a deleted plan's `corridor` alert stayed open, and hid the next

State: fixed. It came with the fix of N411.

**Found by** an independent tester (a model), by reading. The test below confirmed it; no cluster was seen to fail.

**How it showed.** A truck left its tenant's corridor while it drove near the edge of the service's. The tenant deleted its plan, and the alert stayed open. Leaving the service's corridor then raised nothing.

**Cause.** An alert passed to the other side unless that side's corridor was clearly kept. Near its edge it is neither kept nor broken.

**Fix** (`triage/src/guard/corridor.rs`). It does not pass to a side whose corridor holds the truck's last fix.

**Failed attempt.** Passing it only to a side that is broken failed N411's test: with too few fixes there is no finding, and the alert began again.

**Test.** `a_deleted_corridors_alert_ends_though_the_truck_is_near_the_edge_of_another`, which was seen to fail.

**Cost.** If the service takes over a plan while its truck is back near the edge, the alert ends a little early.
