# F461: Parquet files that were joined with `cat` are read as one

State: fixed

**Found by** a developer (a model), who read the file readers.

**How it showed.** `scan` read a file that held the same Parquet file twice as if it held one, and exited with 0. Two files with different layouts failed with `Invalid page header`.

**Cause.** A reader sees only the last footer. Its offsets count from the start of the whole, so they point into the first file.

**Fix.** `formats/src/file/parquet/joined.rs`. The bytes that the footer leaves unexplained bound the length of an earlier file. If within that length a footer that can be decoded is followed by a new file's start, the read fails and says why.

**Tests.** `joined_parquet_files_are_not_taken_for_one` and `a_value_that_looks_like_the_seam_of_two_parquet_files_is_read`, in `formats/tests/formats/damage.rs`. On the real program, 22 files from PyArrow, DuckDB, Polars and fastparquet, with the vehicles `PAR1` and `PAR1PAR1`, were all read alone and all refused when joined.

**What we tried first.** Looking only for the bytes of a seam. An uncompressed page that ends in `PAR1PAR1` has them too, so that could refuse a valid file.
