# F136: a pipe's first row has every later row refused

State: fixed

**Found by** an independent tester (a model), on the fixes to the clients, with the script `client-fixes/pipe-first-row-picks-the-key.py`.

**How it showed.** The first JSON row given to `send -` had a `trip_id` but no `vehicle_id`. The 60 good rows after it were refused, in silence, with status 0. No release had this.

**Cause.** The fixes of F73 and F75 together. The keys were settled on the first block, and on a slow pipe that had become a single row.

**Fix.** F116 ended the refusal of a better key, but one row still decided for good: after this first row, `trip_id` could stand in for ever, and a first row with a key too many
barred the key of all the others. Now a slow pipe keeps its first 512 KiB, and chooses the keys anew from all of it at each lot. That is the file's own rule, run on
what has come, so there is no second rule to keep in step. `send` also prints the reader's refusals as it goes, at most every 5 s.

**Test.** `a_first_row_does_not_choose_the_keys_for_good`, in `formats/src/file/pipe_tests.rs`. No test covers the running report.

**Cost.** Up to 512 KiB are parsed again at each pause, until that much has come. A row is judged without those after it: the first row here is still saved under its trip, as in 0.4.0,
and good rows are refused while odd ones with a key too many are at least as many. `--vehicle-column` avoids both.

**What was ruled out.** Holding the first rows until there are enough to judge by. That is F73 again.
