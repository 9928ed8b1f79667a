# N415: five saves of a plan within a minute lose an `entry`, or invent a `corridor`

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A truck crossed its forbidden zone, and its plan was saved five times without that zone: no `entry`. One that was rerouted every 5 s got a false `corridor`.

**Cause.** A record kept four replaced plans. Past that, the oldest was dropped and the next backdated, and the oldest is the one whose fixes are being judged.

**Fix.** None is dropped before it is spent. Neighbours that differ only in their spans are merged, and a corridor goes once its fixes have their rules, since only zones stay in doubt.
If over 100 are left, or over 256 KiB besides the latest four, the save gets 429. A delete is never refused.

**Test.** `however_often_a_plan_is_saved_each_fix_keeps_its_own` and `a_save_waits_if_there_is_no_room_*`, which failed before.

**Cost.** That 429, for about the eighth change in a minute to a route of 10,000 positions, or the hundredth in three minutes to any plan. While no slice is published, no room is freed.
