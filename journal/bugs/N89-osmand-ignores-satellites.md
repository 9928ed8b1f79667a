# N89: OsmAnd saves positions with 0 satellites

State: fixed

**Found by** an independent tester (a model).

**How it showed.** `/v1/positions` refused the row, and `/v1/osmand` saved it.

**Cause.** The protocol's list of marks lacked the count of satellites.

**Fix.** It is a mark, and is judged after the others, which may vouch for the position.

**Test.** Seen to fail without the fix: `no_satellites_refuse_a_position_that_nothing_vouches_for`, in `formats/tests/formats/spellings.rs`.

**Cost.** None.
