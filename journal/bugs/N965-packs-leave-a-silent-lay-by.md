# N965: packs that leave a silent lay-by together are reported a quarter of an hour late

State: fixed by [one share a vehicle](../one-share-a-vehicle.md): packs of 26 are convoys after 90 s, as when all are heard. The test is `packs_that_leave_*` in `reference/tests/outages.rs`.
The text below is of [the first fix](../queues-and-yards.md#n965-packs-that-witness-against-each-other). Release 0.6.1 has no cuts, and reports them in time.

**Steps.** Two packs stand in a row, with 30 trucks between them, whose trackers stop. The packs then drive off together, 620 m apart.

| seconds from leaving to being convoys | all heard | before the fix | now |
|---|---|---|---|
| `PACK=15` | 90 | 90 | 90 |
| `PACK=16`, or 25 | 90 | 1,010 | 140 |
| `PACK=26` | 90 | 1,010 | 1,010 |
| `PACK=16 HALT_S=40`, in every two minutes | 130 | 1,010 | 180 |
| `PACK=16 HALT_S=50` | 140 | 1,010 | 1,010 |

**Cause.** Each pack is the other's witness, and stays. With 16 witnesses, a set was held back until its cut ran out.
It is now let go once it has driven in 14 of 18 slices, unless over 50 travel with it.

**Why the rest is open.** A queue whose middle is silent sends the same fixes ([N850](N850-queue-sets-off-in-an-outage.md)). Without the limit of 50, more of those give false convoys. With 9 slices for 14, traffic without an outage changes.
By reading, packs that were already driving at the cut are also still held back while they keep together.
