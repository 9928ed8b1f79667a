# N1143: many mutes by tag delay SOS and thefts

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With 1,500 mutes by owner and 40,000 open alerts, 39 of 39 SOS took over 2 s to reach a board, the worst 135 s.

**Cause.** `Muting::of_vehicle` walked every mute by tag, and looked up the vehicle's tags anew for each.

**Fix.** Those mutes are indexed by their tag, as plans are. A vehicle costs one look-up of its tags, and three in the index. In the same story the slowest of 27 SOS now takes 0.4 s.

**Test.** `a_vehicles_tags_are_looked_up_once_however_many_tags_are_muted`, in `dispatch/src/rules/muting.rs`.

**Limits.** The mutes of one tag, or of one vehicle, are still walked.
