# N355: a flood starves a large token that began under two minutes before

State: [fixed](../beyond-capacity.md), as proposed below.

**Found by** an independent tester (a model), beside the third fix of [K27](K27-flood-starves-other-senders.md). It is older than that fix.

**How it shows.** On three nodes of 256 MiB, a token sends 8,000 fixes a second for 45 s, and then another floods. The first got almost only `overloaded` for the 128 s watched. With a lead of 140 s, none of its fixes is refused.

**Cause.** A token's holding grows for two minutes. A leader [keeps](../reservation.md) only the last quarter of a shard's room from a flood, whatever the others are about to need.
A young token whose growth is larger does not fit there. While it is refused, it builds up no holding, so it stays young.

**Fix.** The flood stops sooner, by the growth of the tokens that were being served when it began.

**Test.** `a_flood_costs_nothing_to_a_large_token_that_began_45_s_before`, in `node/src/ingest/reservation.rs`.
