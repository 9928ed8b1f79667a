# K13: half of a dense fleet's route and pace alerts are false in its second hour

State: partly fixed

**Found by** our own evaluation. An independent tester (a model) saw it again, and traced a third of the false alerts to F31.

**How it showed.** On the `peak` preset's second hour, 78% of anomalies were found, with a precision of 50%. A closure flagged 18% of the trips that went round it.

**Cause.** Two things. Motorway trips were timed by streets nearby ([F31](F31-motorway-beside-a-street.md)). And a pair of places has up to three usual paths, some of which nobody has driven after an hour.

**Fix.** The first is gone: on the tuning seed no normal trip is `fast` or `slow` now. But F18 and F32 make alerts easier for depots with habits. On the other seed, 83% are found, with a precision of 52%.

**The input holds no answer for the rest.** `evaluate generated` now says how many trips had ended on a flagged normal trip's path when it set out. Of 137 in that hour, 92 had none, 42 had one, and 3 had more. A first
trip on a path differs from a detour only by what later trips will do. Precision is low because anomalies are rare there: one normal trip in 370 is flagged, and one trip in 280 is odd.
Likewise the first truck round a closure, each way, is a truck on a detour. These closures meet only a few, and 17% are flagged.

**Tried.** A higher threshold only trades one error for the other. On the tuning seed, six settings ran from 161 false trips with 134 found to 98 with 128. The strict ones delay detours in a mature fleet that has many: see [F18](F18-vans-silence-a-depot.md).
We kept the side that finds more. Seeding from history is the remedy.

**Test.** F31's. The rest has none, since no rule could pass it.
