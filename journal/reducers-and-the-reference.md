# Four ways in which reducers judged a cut otherwise than the reference

**Problem.** In one run of three, the fault scenario `clock-hour-slow` gave a feed with an event that the reference lacked (N660). The runner kept only hashes of the feed, so it could not say which.

**How the cause was found.** The nodes' folders had been kept. The event was the start of a stationary group of 44, split from a crowd of 868. Both sides agreed on who had left the crowd, so only the holding back of the piece differed.
`scan` on the run's export gave the same extra event, in one process and with no fault. The piece held the crowd's smallest member, and so its banner.

Wrong guesses: slow clock readings, state lost in a handover, the timing of pace, the 20 s held for routes, and the runner's record. The clock had nothing to do with it, and any scenario could have shown it.
Running `scan` on the export is the first thing to try, since it tells the algorithm from the cluster in a second.

## The faults

| | cause | effect | fix | found by |
|---|---|---|---|---|
| 1 | The first round gave a block's quiet vehicles to the bearer, even if it was in another set | The piece seemed over 50, so no cut was asked for, and it started | Only a bearer that carries the core on has followers | the scenario |
| 2 | The reference counted a moving segment outside any cluster. A shard's history cannot hold one | They differed on whether a member *drove* or *stood* | The reference and the definition count only those in a cluster. Kinds and warnings are as they were, since their members are in a cluster in every slice | random car parks |
| 3 | A share kept a count of moving segments, which was read by the present duration | The same, after a change of the duration | A share keeps a `Gait`, judged when the cut is made | random car parks |
| 4 | "Quiet vehicles in no group are too few for one" stopped being true when sets could be held back | If the cut's members of a held set all fell silent, those that had parked beside them later were not reported until something changed for them | Such a block is heard whole. A member of a cut whose group lingers is also sent in the slice in which it loses its cluster | reading |

For 2, the other choice was to give the shards' marks a state for "moving, in no cluster". That would put most vehicles on the road into each slice's outcome, for a count that only cuts read.
For 4, the exact test is whether a member was in a cut, but names are not sent in the slice after a cut's last. A held set has more members in the cut than quiet ones, so the count of those that were sent will do.
It costs a second round when an unconfirmed set breaks up. That was not timed.

## Why the tests had missed them

The comparison of the two scopes had no silence, and so no cut. The crowds of `outages.rs` have no vehicle that joins after the cut, which is the only kind that can be quiet, and keep their settings.

`Case::car_park` in `reference/tests/events.rs` draws a car park that is just dense enough to chain, with trackers that stop, vehicles that change spaces, and changes of the settings.

| code | seeds on which shards and reference differ |
|---|---|
| before | 7 of 1,000 |
| with fix 1 | 14 of 4,000 |
| with fixes 1 and 2 | 8 of those 14 |
| with fixes 1 to 3 | none of those 14 |
| with all four, and with carriers that fail | 0 of 4,000 |

The faults are too rare for the 40 seeds that CI runs, so the test adds six on which 1, 2 or 3 showed. Faults 1 and 4 have stories in `detect/tests/events.rs`. Each test was seen to fail with its fix taken out.
The scenario's own traffic is a poor probe: the faulty code agreed with the reference on 201 generated files of it.

**Left to do.** After any change to cuts or to the first round, run `CONVOY_SEEDS=0..4000 cargo test -p convoy-reference --test events car_park`.
The vehicles of a car park mostly stand, so cuts of moving crowds under changing settings are covered only by the general cases of that file.
