# F38: with a short `gap_ms_max`, one silence is several alerts

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/silence-raised-every-slice.py`.

**How it showed.** With `--gap-ms-max 30000`, one truck had two open alerts.

**Cause.** A vehicle was forgotten once found silent. The shards still had its last fixes, so it was taken in and found again, and the ID was the slice of the finding. Its return was inferred from its being known at all.

**Fix.** A vehicle stays known, and is marked as judged until it has a later fix. The ID comes from the last fix, and the silence ends only on a later one.

**Test.** `a_silence_is_found_once_although_the_shards_still_have_its_last_fixes`, in `dispatch/src/triage/silence.rs`.

**Cost.** A few fixes in memory for each watched vehicle, also a parked one.
