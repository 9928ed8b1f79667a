# F112: a start with clocks up to an hour behind is believed

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `tools/earlier_clock_is_believed.py`.

**How it showed.** A cluster came back with its clocks 30 minutes behind. Fixes with the true time were `invalid` and those with
the clocks' time `late`, where both should have got `retry`.

**Cause.** A start is compared with each node's note of when it last ran, which was written once an hour.

**Fix.** The note is written every 30 s. With the minute that is allowed for the correction of a drift, a start is doubted from at
most 90 s before the last stop.

**Test.** `simulation/clocks.rs`: `a_start_a_few_minutes_before_the_last_stop_waits_for_the_clocks`.

**Cost.** Each node rewrites its identity file twice a minute.

**What else was tried, and what is left.** Writing the note at a stop would miss a power cut, which is when clocks get lost.
