# F361: a small source's row UUID stands in for its missing `vehicle_id`

State: fixed

**Found by** an independent tester (a model), who read the fixes to the readers: the script `F361-row-uuid-stands-in.py`.

**How it showed.** A source with 0.7% of a file's rows had `vehicle_id`, and an `id` that was new in each row. Its 29 later rows without `vehicle_id` were read as 29 new vehicles.

**Cause.** The first fix of [F249](F249-one-row-bars-a-later-source.md) left a key that up to 1% of the first rows had to the watch on values. That catches only a value that repeats.
So it would also have missed the `imei` of a vehicle that it had not yet seen twice.

**Fix** (`formats/src/text/keys.rs`). Every key is let off for one odd row only, and barred by two.

**Test.** `one_odd_row_bars_no_key_but_two_do`, in `formats/tests/formats/meaning.rs`.

**Cost.** Two odd rows bar a later source that has only that key, as in [F215](F215-mixed-sources-refused.md). Its rows are refused, each with its reason, which we prefer to a wrong ID.
