# F513: Parquet IDs and received times that floats have rounded are read

State: fixed

**Found by** an independent tester (a model), on clients: the script `F513-other-32-bit-floats.py`. 0.4.0 has it too.

**How it showed.** With IDs as 32-bit floats, `send` saved 40 vehicles as 6. With such a `received`, `scan` dropped 1,020 of 2,250 fixes. Both exited with 0.

**Cause.** [F459](F459-three-small-misreads.md)'s check looked only at `time`. It also failed a whole file for one fill value.

**Fix.** `formats/src/file/parquet/mod.rs` refuses each row whose ID, time or received time is a 32-bit float of 2²⁴ or more, or whose ID is a 64-bit one of 2⁵³ or more. The command fails if that is most rows.
A plain `send` does not use `received`, so it reads such a file as 0.4.0 did.

**Tests.** `ids_and_received_times_that_floats_have_rounded_are_not_read`, `a_fill_value_among_exact_floats_costs_only_its_row` and `floats_are_read_where_their_rounding_changes_nothing`, in `formats/tests/formats/parquet_types.rs`.
