# N414: one pass raises two `entry` alerts after a gap between plans

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A plan was deleted while the truck was in its forbidden zone, and a like one was saved 5 s later. A second `entry` came when the truck was already outside.

**Cause.** A visit to a zone that was no longer forbidden was forgotten without a note. The next plan found its crossing again.

**Fix.** It leaves the same note as a visit that the truck ends. A truck that is still inside under the new plan is raised anew, since its first alert has ended.

**Test.** `a_gap_between_two_plans_leaves_one_entry_for_one_pass`, which failed before.

**Cost.** None. By itself this note would have made N419 worse, so they were fixed together.
