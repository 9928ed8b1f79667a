# F19: two minutes without fixes at the turn-off cancelled a detour and its halt

State: fixed

**Found by** an independent tester (a model), writing a customer's stories, with the script `customer/detour-after-gap.py`.

**How it showed.** A truck's tracker was out for 120 s as it left its road. It drove 7 km where the fleet had never been and stood there, with no alert.

**Cause.** After a gap of over a minute a vehicle was given new company wherever it reappeared, in case it had ended its trip unseen. Off every road, that company is empty.
A second cause lay behind it: a long gap can take a vehicle 3 km from its fork in one move, after which it has "gone its own way".

**Fix** (`look/route.rs`). A gap excuses a vehicle only if it left time to reach a usual stop of its company, stand for a minute, and come to where it is now.
A suspect has at least four looks before it can go its own way.

**Tests.** `a_gap_at_the_turn_hides_neither_a_detour_nor_its_halt`, in `routes/tests/routes/dirty.rs`. The test after it keeps the case that the old rule was for.

**Cost.** None that the tables show.

**What remains.** Five minutes of silence end a trip, so a jammer that stays on that long still hides the turn.
