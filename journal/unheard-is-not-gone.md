# Unheard is not gone

[One share a vehicle](one-share-a-vehicle.md) has replaced this rule.

**Problem.** A vehicle without a segment links nobody, and the rule did not ask why a link was missing. When a column of 130 fell silent, its trackers lost their segments over two slices.
Each remnant had shared a cluster for 18 slices, and skipped confirmation, since its members were in a group. That gave 12 new groups and 13 alerts. A carrier that silenced half of a jam of 1,200 for four minutes gave 11.
A study of field reports (by a model) found both. `verify` could not, since the reference had the same rule.

**Choice.** From cluster version 5, a group that loses members to silence is recorded as a *cut*: who was in it, and where. For 18 minutes, a small set of those members is no group until the others show that it has left.
[The definition](../docs/definition.md#unheard-is-not-gone) has the rule. A held set is treated like an unconfirmed one, so IDs, heirs and events are as they were.

## Designs that were not built

| design | why not |
|---|---|
| Reckon the unheard for longer, so that they go on linking | After a minute they could be anywhere in a stop-and-go jam. They would also link true convoys to crowds |
| Ask only the labels of the last 18 slices, which shards have | The jam's members are unheard for 22 slices, and need 18 more to be in a set again |
| Let the whole group linger while it is cut | Lingering ends after 26 slices. Five that drive out would take the crowd's ID, and free all its other pieces |
| Publish the pieces as small crowds, so that the roster is the memory | A thinned jam's pieces dissolve and form anew from vehicles that are in no group. And the column must start none |
| Hold every piece of a crowd for three minutes | Five that drive out would be three minutes late |

## How options were measured

`reference/tests/outages.rs` draws crowds of 60 to 480: parked, creeping, in stop-and-go waves, in lanes of different speeds, or at up to 25 m/s. Trackers report every 2 to 30 s, up to 44 s late.
For 30 s to 14 minutes, 3 to 100% fall silent: scattered, in one stretch, or each in turn as in a tunnel, with or without a backlog. A case counts if the same traffic gives no small group when all are heard.
The six SUMO files have 582 true moving groups. Both were looked at throughout, but for the seeds from 1,000 on.

| step | false groups, of the cases in which 0.6.1 has one | SUMO's true groups lost |
|---|---|---|
| 1. Cut if a twentieth is unheard, or a piece needs it. A quarter of the neighbours unheard is doubt | 4 of 329, before tunnels were drawn | 0 |
| 2. Doubt from an eighth. "Has driven off" goes by moving segments, not by distance | 7 of about 135, all in tunnels | not run |
| 3. Also cut once a period if a member that is under way falls silent | 0 of 136 | **4** |
| 4. Only those count as missing who fell silent with the cut. A slight cut, as of step 3, holds only sets that are back. An eighth | 1 of 168, and 2 second convoys of 162 | 1 |
| 5. The same, with doubt from a sixth, or a quarter, or if all neighbours are unheard | not run | 0, 0 |
| 6. No slight cuts apart; a sixth | not run | 3 |
| 7. **No slight cuts apart; a quarter** | 0 of 254, and 0 of 236 | **0** |

[The patch](experiments/cuts/slight-cuts.patch) has steps 4 to 6, in the reference.

Wrong guesses on the way:

- **That a vehicle which is unheard is missing.** In SUMO's gridlock, a hundredth of the trips end in each slice. Eight minutes after a cut, a third of its members were unheard for good, and held back every splinter.
- **That a set which has moved 300 m has driven off.** A jam that creeps at 1.8 m/s is not "moving", and gets there in three minutes.
- **That a piece is back in its group when its cluster is twice its size.** Two pieces that merge first are more than half of it.
- **That losses come at once.** A tunnel takes under a twentieth in each slice. Those that came out first were in no cut, and were a convoy three minutes later.
- **That the first round shows every set.** A parked core whose bearer has gone is all quiet. The comparison with the reference caught that.

## Results on seeds 1,000 to 1,399

| | 0.6.1 | now |
|---|---|---|
| crowds that give a false group or warning | 255 of 400 | 0 |
| convoys of 15 to 50 that give a second one | 207 of 400 | 0 |

What is heard of a crowd may be a group once it is under a quarter of it, and has been alone for three minutes. That is not counted as false.

Five that drive out were all reported. Against the same traffic with no outage:

| they leave | no later | within 30 s | within 90 s | the latest |
|---|---|---|---|---|
| before the outage, or after it | 399 | 400 | 400 | 10 s |
| during it | 265 | 349 | 385 | 200 s |

In an outage 0.6.1 reported them sooner, along with every other piece. The long delays are those of a moving crowd whose members are all unheard for hundreds of metres around: five that stay and five that turn off then send the same fixes, but for the road.

On SUMO as it is, all 582 are found, none later, and convoys' IDs fall from 855 to 849. With [outages of 4 minutes in every 12](experiments/cuts/outages-in-sumo.py), some true groups are lost:

| trackers out | found by 0.6.1 | of those, lost | later | false convoys |
|---|---|---|---|---|
| a fifth | 537 | 1 | 0 | 12, now 10 |
| half | 473 | 2 | 2 | 13, now 11 |

## Trackers that stop one after another

An independent tester (a model) let 10 or 40% of a column of 100 fall silent at random times within five minutes (N580).
A crowd in pieces lingers, and only a group that was found is cut. So those that fell silent over a minute after the last cut were not missing, and the pieces beside them seemed to have left.
The trips that end in SUMO's gridlock are those of vehicles that stand. So a member that was driving at the cut is now missing, whenever it falls silent.

| missing at any time | columns with a false group, of 384 (0.6.1: 308) | SUMO's true groups lost against step 7: as it is; a fifth out; half out |
|---|---|---|
| nobody, as in step 7 | 65 | |
| with over 4 moving segments at the cut | 0 | 0; 1; 0 |
| **with at least 9, as for a convoy's kind** | 0 | 0; 0; 0 |

SUMO chose between those two. On seeds 1,000 to 1,399, the false groups and the delays of five that leave during an outage are as above.
The test is `trackers_that_stop_one_after_another_*`. It failed on at least 12 of its 20 seeds, and passes 60 new ones.

## Large pieces, and crowds that fade

Two more testers (models) found what the rule still let through. A piece of over 50 was not judged, so it started as a second crowd, and triage raised it again (N631).
And a standing crowd that lost under a twentieth in each slice was in no cut, so those that came back first were a small standing group (N581).

**Large pieces** are now judged like small ones, but only if they are nobody's heir, and the cut's other members may be the crowd. Without that condition, a crowd that has ended and comes back would be held for 18 minutes.
A shard does not know who is in a group. So "may be the crowd" is that over 50 are heard, or that one bears a crowd's banner.
The first try held a large set whenever its company had five more and one was back. That held half of a crowd that had really parted, for three minutes after the outage (1 of 8 cases). Now the rival must be in the company.
Two halves of a hot spot would cost the product of their sizes, so a company of over 64 is searched through an R-tree.

**Fading** cuts a crowd once a period for fewer unheard, even if they stand:

| a crowd is cut for one in | returning crowds with a small group, of 100 | SUMO's true groups lost: as it is; a fifth out; half out |
|---|---|---|
| 20, as before | 20 | |
| 35 | 5 | 0; 0; 0 |
| **50** | 0 | 0; 0; 0 |
| 70 | 0 | 0; 1; 1 |
| 100 | not counted in this way | 0; 1; 1 |

Both columns chose the figure, so it is tuned to them. Below it, silence cannot be told from trips that end, which the definition states as a limit.
Its price is that a depot of under 100 is cut whenever two trackers stop in one slice, and its members are then never quiet for 18 minutes.

On seeds 1,000 to 1,399, which chose nothing:

| of 400 | |
|---|---|
| crowds in large pieces that give a second group | 0; about 300 with no cuts |
| standing crowds that come back as a small group | 3. They were not traced |
| crowds that really part in an outage, and are not two crowds within two minutes | 3. They were not traced. A half that silence has cut again would be held back |
| five that leave during an outage: no later; within 30 s; within 90 s | 265; 350; 387, as before |

## A long bend

A tester (a model) found false convoys when most of a fast column fell silent on a bend (N662). Reckoning follows a tangent, so after 30 s at 20 m/s on a bend of 600 m it is 300 m off the road.
Printing the reference's decisions and events showed that this fools a cut in three ways. The tester's guess, the first, fixed only a few of the tester's own runs.

1. **The silent were no neighbours.** In one case the nearest was recorded 145 to 304 m from each piece. From places of 35 s earlier, it is 1 to 3 m.
2. **Those that come back link nobody at first.** The pieces were let go in the slices just after the outage, when their neighbours were heard again but in no cluster with them. By reading, their means are reckoned backwards along a tangent.
3. **Witnesses seemed to have left** in the cut's own slice, where the last of the silent are still reckoned.

The new test draws columns of 100 to 200 at 10 to 25 m/s, on bends that take 0.2 to 1 m/s². It failed on 6 of its 24 seeds.

| step, each with those above | false, of seeds 1,000 to 1,149 | the tester's column, of 10: 1,000 m; 600 m; 300 m | SUMO's true groups lost: as it is; a fifth out; half out |
|---|---|---|---|
| before | 32 | 2; 10; 9 | |
| 1. places from `reckon_ms_max` earlier | 13 | 0; 10; 6 | 0; 0; 0 |
| 2. any neighbour that is back is missing | 4 | 0; 0; 0 | 0; 0; 0 |
| 3. no witnesses in the cut's own slice | 0 | not run | 0; 0; 0 |
| 4. **as 2, but only within 60 m of the set** | 0 | 0; 0; 0 | 0; 0; 0 |

Step 2 **failed** another test: 3 of 30 fives that left after an outage came 10 to 30 s late, since everyone around them was back. Step 4 mends that.
After step 1, `reckon_ms_max` of 20 s or no second judgement each cured only 1 of 14 failing cases.

Those seeds chose the steps. Seeds 3,000 to 3,149 chose nothing, and give no false group. Of 2,000 to 2,199, run at step 3, one does, and still does now ([N750](bugs/N750-slow-trackers-out-on-a-tight-bend.md)).
With a fifth out, one of SUMO's groups is later and one more is found. As it is, convoys' IDs go from 850 to 852, with 9 false either way. Those runs used the reference.
Of 400 fives that leave during an outage, 266 are no later, 351 within 30 s and 387 within 90 s, about as before.

## Cost

Without cuts a shard sends 4 more bytes to each reducer. `scan --timings` ran on one thread, in the dev profile, three times alternately, on a busy machine. The input was 700 s of 60,000 vehicles, with a jam of 3,000 and a hot spot of 4,000.

| seconds, of about 7.5 | nominate | reduce | advance |
|---|---|---|---|
| no outage, before | 0.21 to 0.26 | 0.13 to 0.17 | 0.15 to 0.18 |
| no outage, now; the events are the same | 0.20 to 0.27 | 0.14 to 0.18 | 0.14 to 0.18 |
| 40% out for two minutes, before | 0.25 to 0.27 | 0.17 to 0.18 | 0.16 to 0.18 |
| 40% out for two minutes, now | 0.35 to 0.38 | 0.57 to 0.62 | 0.25 to 0.27 |

So an outage costs about 8% more while its cuts count. Their members are never quiet, and a cut is sent whole in each slice in which it has a small set. Each share in a cut takes 56 bytes.
Left to try: send a cut's places once, and keep them on its reducer.

`verify` needs 170 slices of warm-up to know every cut, and not 44. That is more than the shortest retention keeps, so it falls back to 44 and says so.
