# F341, F342 and F343: the time of the stop is not right for every use

State: fixed

**Found by** an independent tester (a model), who was checking the fix of [F277](F277-doubted-clocks-date-reads-and-the-log.md), with three scripts in `storefix/`. The last two are regressions from it, never released.

| how it showed | cause | fix |
|---|---|---|
| A node with a new disk still dated the log by a slow clock (F341). | It has no note to judge its clock by. | It judges it by the last published slice. |
| Exports from an old backup were logged as made at the time of the backup (F342). | Doubted clocks that are ahead may be right. | A log entry takes the later of the two times, and no longer waits for the cluster's. |
| A look at the console before `trust-clock` was noted as a month old, which switched triage off (F343). | The note was stored without the cluster's time. | It waits for that. |

**Test.** `readers_and_the_log_get_the_time_of_the_stop_while_the_clocks_are_doubted`, in `simulation/clocks.rs`, now has an emptied node and checks the log's date. F343 has `a_look_at_the_console_is_noted_only_by_the_clusters_time`, in `api/tests/http/dispatch.rs`.

**Cost.** Under clocks that are wrongly far ahead, an export or a webhook's change is logged under their date, as in 0.4.0. Nothing tells those clocks from right ones, and such an entry hides no other.
