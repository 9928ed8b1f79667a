# F454: in a batch that is split, newcomers' fixes hold up those behind them

State: fixed

**Found by** an independent tester (a model), on clients: the script `F454-newcomers-block-their-batch.py`.

**How it showed.** A batch had 30,000 newcomers' rows and then 10,000 known ones, for a full cluster on a slow link. Half of the known ones ended as `late`.

**Cause.** Each request took the batch's first rows, and those that were put off stayed first.

**Fix.** `client/src/send/parcel.rs`. Rows that are put off, or whose shard is down while others save, move to the back. The script then saved all 10,000.

**Tests.** `fixes_that_are_put_off_hold_up_none_behind_them_in_a_batch_that_is_cut`, in `client/tests/sending.rs`, and `fixes_that_move_to_the_back_keep_the_time_when_they_were_due`, in `parcel.rs`.
