# Reserving memory before it is used

## The problem

The only limit on fixes was a node's measured size. It comes late, and it refuses every token alike ([K27](bugs/K27-flood-starves-other-senders.md)).
The limit on vehicles left nothing for a node's fixed costs ([F50](bugs/F50-large-fleet-passes-memory.md)).

## Options

Only the last was built. The others failed on paper.

| option | fault |
|---|---|
| Equal shares for the tokens | A fleet that has used 70% for a year would be cut to 50% when a flood begins. |
| A quota of fixes for each vehicle | It needs no tokens, but a flood would then slow an honest fleet that reports each second. |
| A pace for each token, at the gateways | A gateway sees only its own senders, and cannot tell a new vehicle from a known one. |
| A token in each vehicle's record | It costs every vehicle bytes and a new stored form, for a rare case. |
| **The shard's leader works out what each token's pace will add** | A new leader has no ledger. |

## The rule

It is in `ingest/reservation.rs`. A node sets 192 MiB aside, or half of a small `memory`. A vehicle reserves 300 bytes of the rest, and a fix 15. Each batch reaches the leader with its runs of rows by token.

- Any token's fixes are taken up to three quarters of the room for fixes, and always up to 20 for each vehicle. So a fleet that reports every 8 s never meets this rule, even in a burst just after a failover.
- Beyond that, a token goes on only if its growth fits what is left. Its growth is the greatest sum of what its pace brings, less its own fixes that expire meanwhile. That is near 0 for a steady token of any size. Refused fixes count towards the pace, so a flood never fits.
- A shard that has its fleet takes a sixteenth more, from tokens with few new vehicles.

## A wrong guess

We expected this alone to fix K27, and the script still failed after 14 s. Its node of 256 MiB went from 97 to 197 MiB in the first 0.6 s, and passed its limit with 1.8 million fixes, half of what the rule allows it.
We infer that five requests of 50,000 rows, and what the allocator keeps of them, take the rest. The measured limit then refused both tokens.

So the ration for light tokens also grew, from 1,000 fixes a second to a quarter of what a gateway is offered. That is safe only because the leaders now bound what is stored.

## Figures

One run each, on a shared machine at a load of 100 to 250.

| script | before | with the reservation | and with the ration |
|---|---|---|---|
| K27: the other token | refused for 10 s on end | the same | never so in 90 s; the node held 275 MiB |
| F50: peaks of three nodes of 2 GiB, where 2,304 MiB are allowed | 2,281 to 2,342 MiB and rising, in earlier runs | 2,072 to 2,137 MiB, level for the last 20 s | not run |

## What is left

- A fleet that is far too large still takes a node 4% past `memory`. The measured limit then refuses known vehicles too: the probe waited up to 6 s.
- If a flood's requests fill two nodes, a token that is alone on the third gateway is not light there.
- A large token that began under two minutes before a flood [shared its refusals](bugs/N355-flood-starves-a-young-token.md). That is fixed.
- The route model reserves nothing.
- A [stuck shard](zones.md#a-stuck-shard) still keeps the others' overdue fixes in memory, so they stop at this limit and not at their disks'.
