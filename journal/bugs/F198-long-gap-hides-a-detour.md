# F198: a detour raises nothing if the tracker is silent for over 5 minutes from the turn

State: open

**Found by** a developer (a model), who followed up a lead about the console, with the script `silent-detour.py`.

**How it showed.** A truck turns off its route, and its tracker is jammed for 6 minutes. It then reports 5 km off the route, and drives on. On five seeds of five there is no route alert. With 4 minutes there is one on each.

**Cause.** Five minutes of silence end a trip, and the vehicle is forgotten (`Look::run` in `routes/src/look/mod.rs`). Where it is next seen, it starts a trip that has no company. [F19](F19-gap-at-the-turn.md) mended only shorter gaps.

**Not tried, for lack of time.** A vehicle that falls silent on the move could keep its origin and guide for a while after its trip has ended, and be judged by them if it comes back far away. The risk is trackers that are
switched off at a customer's: their next leg must stay a new trip, and must still be learned. The manual now says that such a gap excuses a detour, which is no fix.

**Expected failure.** `a_gap_of_over_five_minutes_at_the_turn_hides_no_detour` in `routes/tests/routes/dirty.rs`.
