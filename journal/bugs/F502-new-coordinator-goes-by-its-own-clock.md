# F502, F505 and F506: a new coordinator's first duties go by its own wrong clock

State: fixed

**Found by** an independent tester (a model), on the core, with the scripts `F502-wrong-clock-sweeps-receipts.py`, `F505-silence-ends-in-the-future.py` and `F506-wrong-clock-cancels-the-grace.py`.

**How it showed.** All nodes restarted, one with a clock an hour fast, and that one was elected. It swept every receipt, so a repeated write was stored twice (F502). A silence was ended an hour ahead (F505).
Triage's grace was dated an hour ahead, so the next outage raised every watched truck as silent (F506).

**Cause.** A node went by its own clock until a heartbeat had told it the time, and a coordinator's duties begin before that.

**Fix.** Until it is told, a node with a copy of the control log goes by a majority of that log's clocks (`known_wall_ms`, in `node/src/clock.rs`). A time that cannot follow its last run is doubted as before.

**Test.** `a_coordinator_that_has_just_started_gives_readers_the_time_of_most_clocks`, in `simulation/clocks.rs`, fails without the fix. The three scripts pass.

**Cost.** None.

**What remained.** A start with no majority of clocks: [F542](F542-coordinator-with-no-majority-of-clocks.md).
