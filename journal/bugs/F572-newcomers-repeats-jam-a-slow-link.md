# F572: in a full cluster, the repeats of new vehicles jam a slow link

State: fixed

**Found by** an independent tester (a model), on clients: the script `F572-newcomers-repeats-jam-a-slow-link.py`. 0.4.0 has it too, and loses more.

**How it showed.** `send --now` filled two thirds of a slow link with 600 fixes of new vehicles and 400 of known ones a second. The known ones waited 44 s at the median, and about 500 of 24,000 were lost.

**Cause.** [F219](F219-retries-starve-other-fixes.md)'s brake took any slow 503 for a wait for a leader, and let it pass. But once the repeats had made a queue on the link, every refusal was slow, so they kept it.

**Fix.** `client/src/send/mod.rs`. A 503 that puts fixes off brakes the repeats however long it took. A node gives that reason only if no shard failed, so an outage is handled as before.
In two runs of the script nothing was lost, and the longest wait was 4.6 s.

**Test.** `repeats_that_are_put_off_are_braked_however_slow_the_link`, in `client/tests/sending.rs`.

**Cost.** Such batches are tried less often on a slow link, so [F294](F294-one-newcomer-ends-a-pipe.md)'s cost applies there too.
