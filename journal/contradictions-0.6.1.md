# The contradictions in the manual of 0.6.0

A review found 19 places where two passages disagreed. Each was to be settled by making the product keep the stronger promise, or by correcting a plain mistake of wording.

| # | subject | outcome |
|---|---|---|
| X1 | which versions' rules `verify` knows | Wording: `formats.md` now names the current version's. |
| X2 | an erased fix's repeat was `saved` | Product: it gets `erased` (L1). |
| X3 | alerts in overload on pinned cores | **Open**, as N25. |
| X4 | a failover changes no alert | Wording: the changelog had left out late positions. |
| X5 | a node that passes `--check` starts | Wording: that entry was about the store's keys. |
| X6 | an alarm on a refused row | Product: it no longer borrows a position (N50). Wording: `NothingElse` names the alarm. |
| X7 | no event uses a late position | Wording: its alarm is raised. |
| X8 | copies on machines of one name | Wording: with fewer names than copies, no placement can keep them apart. |
| X9 | old disks | One old disk costs nothing. Two of one log can, and no fix is possible (L9). A clone beside one is **open**, as L8. |
| X10 | every trip is scored | Wording: a trip needs earlier ones. |
| X11 | Kafka 3.9 and Kubernetes are untested | **Open.** Both passages are true, and the tests are still missing. |
| X12 | objects that the original's retention deleted | Wording: those that the backup's own retention would keep are truly lost. |
| X13 | a restore brings revoked tokens back | Product: a restore repeats the revocations that its machines or the store know of (S4). Without either it cannot (N128). |
| X14 | the words that mean no alarm | Wording: one list, to which the other page links. |
| X15 | mutes and the feed | The sentence that a mute never changes the feed is gone. Triage's events have `muted`. |
| X16 | `filter.types` and breaches | Wording: it takes only the types of group, route and pace events. |
| X17 | what a node does at `memory` | Wording: the sample file agrees with the manual. |
| X18 | the scope for `/metrics` | Wording: either will do, and the sample uses the narrower. |
| X19 | a POST's wait for a silent node | Wording: 10 s at each try. The wait itself is F293. |
