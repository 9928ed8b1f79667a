# N970: an SOS waits for its shard's archive file

State: fixed. Found by an independent tester (a model), in [the check of the promises](../promises-0.7.0.md).

**How it showed.** With no fault, 700,000 vehicles on three shards, and cores that compilers also used, 6 of 1,491 presses took over 2 s to reach a webhook. The slowest took 2.7 s, and the median 0.03 s.
Each of the 25 slowest was paged just after a file of fixes had been written. In a run with faults, one took 6.3 s. None was lost or doubled.

**Cause.** The ledger of alarms reads a shard's recent rows from its memory and its newest files. A checkpoint lists its files at once, but makes them later, with the lowest priority and one shard at a time. The read waited for that.

**Fix.** A cut keeps its rows with an SOS in memory until the next cut, and the search for an SOS reads those in place of the files. The rates of presses bound them.
Other alarms still wait for the file. They come at up to 20,000 a second, so keeping them too could take tens of megabytes.

**Test.** `an_sos_can_be_read_from_a_cut_before_its_files_are_made` covers only what is kept. The delay needs starved cores, and is shown by [the tester's script](../experiments/promises/sos_and_files.py).

The tester then ran both builds side by side, with about 1,500 presses each. The slowest took 0.34 s in place of 1.33 s, and no longer followed the files.
