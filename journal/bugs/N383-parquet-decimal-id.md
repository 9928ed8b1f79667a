# N383: a Parquet decimal ID gets an exponent

State: fixed

**Found by** an independent tester (a model), as a lead, and confirmed on the real programs.

**How it showed.** The ID `120.00` was stored as `12000e-2`.

**Cause.** Decimals were spelled for the reader of numbers, but an ID is kept as text. Those of over 16 bytes were read as text too.

**Fix.** A decimal of any width is spelled in its shortest form, `120`, as a float is.

**Test.** `decimals_and_16_bit_floats_are_read_as_the_numbers_that_they_are`, in `formats/tests/formats/parquet_types.rs`. It was seen to fail without the fix: the ID is `12000e-2`.

**Cost.** Such a vehicle has another ID than 0.6.0 gave it.

**A second try.** Another tester found that DECIMAL(76,38) over 1.7 overflowed 128 bits, and was read as raw bytes. Decimals are now spelled by `num-bigint`, which `parquet` already uses, and the test has that case. It was seen to fail with the former spelling.
