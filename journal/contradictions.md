# Twenty places where the manual of 0.4.0 disagreed with itself

An independent reader (a model) listed them. Where the stronger statement could be kept, we mended the system. Elsewhere we narrowed the words, which mends nothing, so the table says which.

| | subject | settled by | today |
|---|---|---|---|
| 1 | two copies down: is one's return enough? | words | Both must return, or one is given `trust-disk`. [K9](bugs/K9-one-dead-and-one-restarted.md) shows why. |
| 2 | a repeat of a saved fix | words | It is `saved` until 70 s after the close, and then `late`, which means that this request did not save it. |
| 3 | whose ingest waits for a dead shard | words | That shard's, and after 5 minutes everybody's. |
| 4 | a fix saved after its close | system | It is `late` (K15). |
| 5 | "never lost" | words | It outlasts any one machine. Retention, erasure and two lost disks are named. |
| 6 | what a webhook is promised | both | Retention counts what it costs, and a held event is sent only if it is still open. A webhook that catches up gets what a live one got. |
| 7 | a silence in a failover | system | It is raised (K10). |
| 8 | how long an alert stays in New | both | Open alerts stay, whatever their age. Ended ones leave past 50,000, and Search has them. |
| 9 | over 4,000 held events | system | They stay held. |
| 10 | which answers the commands retry | words | 408 too, as they always did. |
| 11 | the gaps in `AlertTime` | both | The short duration is mended (K24). The README and the guarantees name the same two others. |
| 12 | a jam of 5,000 | words | The generator's jam splits, and so makes several groups. |
| 13 | whether every node answers | words | One that is catching up answers 503. |
| 14 | `silence_ms` against round trips | words | Three round trips or more. |
| 15 | which settings are fixed | words | All but eight. |
| 16 | what the reference covers | words | Events. Gatherings and silences are alerts but no events, and the fault tests now script them. |
| 17 | what the fault tests check | both | A slow scenario fails, except in overload (K37). The page says what `Memory` sends. |
| 18 | 4 million against 8 million vehicles | words | Those machines differed in speed, and the rows do not compare. |
| 19 | erasure and inherited objects | both | An erasure copies what its shard has inherited, so that the operator can delete the originals. [History](../docs/history.md) says what remains. |
| 20 | when revoking ends a read | words | On each node, as it reloads the file. |

An independent tester (a model) then checked all twenty against the manual, and found 2, 3, 5, 7, 14, 18 and 19 settled on one page but not on another. The worst was a sentence that called a restored cluster's
inherited objects "yours to delete", though they are its only copy of that history. Those pages are corrected too.
