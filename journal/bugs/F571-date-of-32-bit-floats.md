# F571: a Parquet date of 32-bit floats is read as another day

State: fixed

**Found by** an independent tester (a model), on clients: the script `F571-date-of-32-bit-floats.py`. 0.4.0 has it too.

**How it showed.** The date 20260613, beside a time of day, was read as 12 June. Nothing was refused.

**Cause.** [F513](F513-other-32-bit-floats.md)'s check left out the date.

**Fix.** `formats/src/file/parquet/mod.rs` refuses such a row if its date decides its time. Beside a time that has its own date, the column does no harm, and the row is read as before.

**Test.** `a_date_that_32_bit_floats_have_rounded_is_not_read_where_it_counts`, in `formats/tests/formats/parquet_types.rs`.
