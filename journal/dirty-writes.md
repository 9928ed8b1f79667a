# Testing the write path with dirty rows and faults

The write path, the [bulk store](storing-in-bulk.md) and the resting logs were redesigned together. A model that had written none of them then tried to make real processes lose or misjudge a row. **It found nothing.**

[The script](experiments/dirty-writes.py) has six senders post to three nodes, with slices of 2 s. A quarter of the rows repeat an earlier one, half of those at another place. Times run from 35 s ahead to 200 s behind, in no order.
Twelve vehicles send a third of all rows. For 8 s in 25 nobody sends. Every few seconds one, two or all nodes are killed or paused, for up to 5 s.

It checks that each `saved` row is in the export, and each kept one in `export --late`; that no row is there twice, and no vehicle has two places at one time; that no refused row is there; that each conflict has a winner; and that `verify` passes.

| build | seeds | answers | of them `retry` | rows missing, twice or misjudged | `verify` |
|---|---|---|---|---|---|
| `2b0f53e` | 1 to 3, 150 s each, on a very busy machine | 4.3M | 1.3M | 0 | passed: 274 slices, 875 events |
| with [K39](bugs/K39-alarms-on-refused-rows.md)'s fix | 4, for 200 s | 2.4M | 1.0M | 0 | passed: 112 slices, 466 events |
| with the write path's [second pass](write-path.md#a-second-pass) | 5, for 120 s | 1.9M | 1.3M | 0 | passed: 73 slices, 175 events |

One check was wrong at first. It took a row that is `saved`, and answered `kept` when it is repeated after its close, for a fault. The manual says that late repeats get that answer.

A kill leaves unsynced writes in the page cache, so this says nothing of a loss of power.
