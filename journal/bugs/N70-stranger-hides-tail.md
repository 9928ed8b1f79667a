# N70: other traffic hides true tails

State: fixed

**Found by** an independent tester (a model).

**How it showed.** 18 of 240 were never named after ten turns or more, though each is found alone.

**Cause.** Strangers gained turns as in [N69](N69-tails-on-other-streets.md). They then made the tail part of a column, or held the truck's one open alert. Shards also named only the first 32 behind a truck, by ID.

**Fix.** That of N69. Each follower that no open alert names raises its own, which ends when that follower has gone. Shards name the 64 that are nearest to the truck's path.

**Test.** `tails_are_told_from_a_towns_other_traffic` and `a_second_tail_has_its_own_alert_and_each_ends_when_its_follower_has_gone`, in `triage/tests/guard/towns.rs`. Both were seen to fail.

**Cost.** A truck can have several open `tail` alerts.
