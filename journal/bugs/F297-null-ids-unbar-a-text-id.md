# F297: an `id` that is null at a file's start stands in for the vehicle later

State: fixed

**Found by** an independent tester (a model), on clients: the script `F297-null-ids-unbar-a-text-id.py`. It was never released.

**How it showed.** `id` was null beside `vehicle_id` in the first 512 KiB, and later a UUID for each row. The 99 later rows without `vehicle_id` were read under their UUIDs.

**Cause.** Since [F250](F250-first-id-decides-its-type.md), null bars neither other type. So the text was a late key, whose values never repeat.

**Fix** (`formats/src/text/keys.rs`). If the first block has no `id` but null, that count holds for both other types, unless it is of [one odd row](F249-one-row-bars-a-later-source.md).

**Test.** `an_id_that_begins_as_null_stands_in_for_no_vehicle_later`, in `formats/tests/formats/meaning.rs`.

**Cost.** A later source that has only `id` is refused in such a file, as in [F215](F215-mixed-sources-refused.md).
