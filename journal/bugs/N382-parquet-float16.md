# N382: Parquet's 16-bit floats are misread

State: fixed

**Found by** an independent tester (a model), as a lead, and confirmed on the real programs.

**How it showed.** In a file from pyarrow, a speed of 0.39 m/s was stored as 46, and one of 12.5 as unknown.

**Cause.** The two bytes were read as text.

**Fix.** They are decoded. An ID or time too large to be exact is refused, as with wider floats. So is any latitude or longitude, which may be kilometres off.

**Test.** `decimals_and_16_bit_floats_are_read_as_the_numbers_that_they_are`, in `formats/tests/formats/parquet_types.rs`. It was seen to fail without the fix: the speed is unknown.
