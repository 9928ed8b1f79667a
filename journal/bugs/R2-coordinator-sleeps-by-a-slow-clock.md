# R2: a coordinator whose clock is slow for a moment publishes nothing for minutes

State: fixed

**Found by** the simulation, at seed 8182 of 10,000.

**How it showed.** After a blackout nothing was published, and status showed no problem.

**Cause.** Until it has heard the other clocks, a new coordinator goes by its own, which was an hour behind. It spread the shards'
advance over a third of the time until the close. The clock was put right before the node would have had to hand over.

**Fix.** The time from which the coordinator takes its pauses is at most a slice.

**Test.** `simulation/clocks.rs`: `a_coordinator_that_starts_with_a_slow_clock_does_not_sleep_by_it`. Stories that kept the clock
wrong for 5 s passed without the fix, so this one corrects it 20 ms after the election.

**Cost.** None.
