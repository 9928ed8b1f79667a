# N1142: many breaches at many webhooks stop them all

State: open, above about 2 million pairs of an endpoint and an open alert

**Found by** an independent tester (a model).

**How it showed.** An outage silenced 60,000 guarded trucks, in a cluster with 32 webhooks. The coordinator stepped down every 5 to 10 s, and no webhook got past that slice, not even one that wanted none of those alerts.

**Cause.** Each endpoint decoded its own copy of every open alert, and wrote all of a slice's messages at once on the async threads. It also copied and compared its whole memory at each slice and each save. A successor began all that again.

**Fix.** Endpoints share each decoded assessment, by its number in the ledger. Silences and breaches are judged 1,024 at a time, and a message is written at its turn (`dispatch/src/webhooks/silences.rs`). Their part of the memory is never copied, and a save writes only what has changed. The records are as they were. Within a slice, concerns now come before silences and breaches.

Sharing one whole table for each slice, as rosters are shared, was not built: endpoints that drift apart would each hold their own again.

| 32 endpoints, nodes of 2,048 MiB | new coordinators | peak MiB | slowest SOS | a far convoy, at the endpoint that wants no breach |
|---|---|---|---|---|
| 60,000 breaches, before (two runs) | 21, 29 | 3,312 | 3.8 s | never |
| 60,000, after (two runs) | 0, 0 | 1,804, 1,770 | 0.4 s | 2 s |
| 100,000, after (one run) | 45 | 2,581 | 1.1 s | 3 s |

At 60,000, all 1.86 million messages came within two minutes.

**What is left.** An endpoint and an alert that it was told of still cost the coordinator about 550 bytes: a record, an entry in the memory, and one in the table of assessments.
At 100,000 the coordinator was full after 2.4 million of 3.1 million messages. Its successors then stepped down in turn, and those endpoints got no further. By estimate, the records would also pass their 128 MiB.
The way on is to store once which endpoints were told of an alert, as a set of bits.

**Tests.** `endpoints_hold_one_copy_of_an_assessment_between_them_and_none_once_they_drop_it`, in `dispatch/src/webhooks/assessed.rs`, shows the sharing.
[`stress/N1142-many-breaches-at-many-webhooks-pass-memory.py`](../../tests/known-bugs/stress/N1142-many-breaches-at-many-webhooks-pass-memory.py) shows what is left, and passes with `--vehicles 60000`. CI does not run it.
