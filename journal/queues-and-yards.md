# Queues and yards

**Problem.** While many trackers are out, a queue that drives off ([N850](bugs/N850-queue-sets-off-in-an-outage.md)) or a column on hairpins ([N851](bugs/N851-outage-on-hairpins.md)) is reported as convoys. Each had an untried fix.
A fix was to be taken only if it delays no true convoy, and changes nothing without an outage.

**Result.** None met that. The stories that were written to refute them showed the opposite fault in the rule itself: it hid true convoys for a quarter of an hour ([N965](bugs/N965-packs-leave-a-silent-lay-by.md)).
That is mostly mended, and N850 is more frequent for it, [most of all in queues that stretch](#an-independent-test).

## Method

[The patch](experiments/cuts/queues-and-yards.patch) has every trial, in the reference. [The script](experiments/cuts/queues-and-yards.py) runs them on the queues and hairpins of N850's script, and on yards.
In a yard of 60 to 160, 80 to 100% of the other trucks fall silent. Then 20 to 45 leave in one to three packs, 8 to 20 s apart. They stood in a *block*, *scattered* among the silent, or along a *lay-by* of one or two rows.
A pack is a true convoy if it is reported when all are heard. The stories that sank [the last fix](testing-presses-and-queues.md#queues) were not kept, so these follow their description. That fix fails them too.
SUMO's 18 runs are the six files as they are, and with a fifth and half of the trackers out.

## N850: a silent member between the pieces

| the row "it has driven off" does not hold if | false, of 114 queues (before: 22) | of 221 others (40) | later, of 192 packs each: block; scattered; lay-by | by up to |
|---|---|---|---|---|
| `undone`: all that are heard have come along | 13 | 17 | 1; 11; 17 | 1,000 s |
| `between`: a witness has come along, and a silent member stood between | 17 | 30 | 1; 16; 39 | 1,000 s |
| `all-between`: all have, each with one between | 17 | 31 | 0; 9; 14 | 990 s |
| `gaps`: and each is within 60 m of its former distance | 18 | 33 | 0; 0; 2 | 170 s |

Silent trucks stand between a convoy's packs as they do between a queue's pieces. `gaps` loses least, but it fits the script's queues, which set off as one rigid body. A real one stretches.

**What no rule can mend.** Give each false queue a twin, in which the silent never move. Both send the same fixes until the first of the silent is heard again.
Of the 40 false groups, 20 are reported before that. In 18 of those, the piece is a convoy when the whole twin is heard. So for at least 45%, any rule either reports a false convoy or delays a true one.

## N851: witnesses on the same leg

| a set has left the rest only if so by today's witnesses, and by the 16 | false, of 99 (before: 10) | of 291 others (15) | SUMO |
|---|---|---|---|
| `way,both`: that were nearest and not oncoming | 5 | 13 | The mild city differs without an outage: a group starts 110 s later. Three runs with outages differ |
| `links,both`: that were nearest by short steps from member to member | 5 | 13 | The same without outages. With half out, a convoy is 20 s later, and standing groups are later or missing |

Neither delays a pack in the yards. Those witnesses alone (`way`, `way-of-16`, `links`) mend the same 5, and delay none of 114 fives that turn off a hairpin.
`links` needs no new field in a cut, and came closest. The convoy that it delays is too short for SUMO's score, but its five were truly together, and are reported when all are heard.
**A wrong guess:** that this cause is half of N851. On new seeds it is 2 of 15.

## N965: packs that witness against each other

The row "it has 16 witnesses" came before "it has driven off". A second pack of 16 that comes along stays, so it held the first until the cut ran out.

| 16 witnesses do not hold a set that stood, and now has | false, of 114 queues (before: 22) | the same, if at most 50 travel with it (`few`) | SUMO's runs that differ, with `few` |
|---|---|---|---|
| `off-first`: 7 moving segments | 45 | 29 | 4, one without an outage |
| `half`: 9 | not run | 28 | 4, one without an outage |
| **`mostly`: 14** | not run | **28** | **0** |
| `earned`: all 18 | 28 | 25 | 0 |

SUMO chose between 9 and 14, so the figure is tuned to it. All 18 gives three fewer false groups, but then a halt in every three minutes hides the convoy. A hidden convoy costs more than a false one.
Without `few`, the pieces of a whole heard crowd are let go: with outages 400 s longer, `earned` gives 38 false of 74 queues and not 28 (before: 23).

On seeds that chose nothing (yards from 1,000, queues from 5,000, leavers from 7,000):

| | before | now |
|---|---|---|
| packs over 5 minutes late, of 137 each: block; scattered; lay-by | 10; 31; 85 | 0; 0; 0 |
| packs that are later than before, of 411 | | 0 |
| fives that leave a queue and are later than before, of 55 | | 0 |
| queues with a false group, of 221 | 40 | 46 |

Those figures are the trial's. With the shards' code, `scan` gives the same groups as before in SUMO's 18 runs. N850's seeds 0 to 599 give 28 false queues and, as before, 11 others.
Of 65 more packs in lay-bys (seeds from 2,000), 39 were over 5 minutes late, and now none is.

The test `two_packs_that_leave_a_silent_lay_by_*` failed before, and passes seeds 1,000 to 1,099. On those, its sibling `a_queue_that_drives_off_*` fails once (1,029). The earlier rule gives the same events there; it is [traced below](#an-independent-test).

**Cost.** Nothing new is stored or sent. `scan` of 60 queues that drive off with 60% out, 14,700 vehicles in all, ran eight times alternately on one thread of a busy machine.
It took 2.5 to 4.3 s of CPU before, and 2.4 to 4.0 s now. So no cost shows, but one under about a fifth would not.

## An independent test

A model that did not write the change compared 0.7.0's candidate (3d8a0a03) with the build before it (dd199e02), on stories of its own. It found no fault in the code, but a higher cost than the one above.

| | 0.6.1 | before | now |
|---|---|---|---|
| packs over 5 minutes late, of 305 with at most 50 in all | 0 | 104 | 0 |
| the same, of 95 with over 50 in all | 0 | 36 | 36 |
| queues with a false convoy, of 80 that set off as one body | 53 | 8 | 13 |
| **of 200 that set off in a wave, and so stretch** | 173 | 75 | **106** |
| the false convoys in those 200 | 823 | 147 | 253 |
| of 60 such queues whose victims are out for 60 s in every 90 | not run | 5 | 18 |
| of 60 each, with trackers that sleep until they move; a tunnel ahead; stop and go (55 that give no convoy if heard) | not run | 7; 12; 16 | 7; 12; 16 |
| of 60 columns that never stood | not run | 0 | 0 |

All the new false convoys are of N850's kind. But the limit of 50 guards a stretching queue poorly: 17 of the 31 new ones have over 50 heard throughout, and one has 191.
By reading, a queue that stretches to over twice its length takes its far members beyond the distance at which they *stay*. [The script](experiments/cuts/stretching-queues.py) gives those 200, with `0..200`. N850's own script gives 28 and 11, as stated.

- **`scan` equals `reference`** on 920 stories with silent trackers, and on 99 more under random durations, radii, sizes and threads.
- **Without an outage** the events are the same as before: in those 920 with all heard, SUMO's six files, the 17 cases, Chicago, Warsaw and two generated jams.
  Of 100 queues whose trackers are slow or lose fixes at random, one differs: a false convoy that both builds report comes 20 s sooner.
- **On three nodes,** at eight times the clock, two packs of 20 left a silent lay-by, and were mostly in different cells. Before, they were not reported in the six minutes that followed. Now they are convoys 130 s after they leave.
  That holds with the coordinator killed near the cut and again near the report, with 12 shards merged to 11 or split to 15, and with all nodes killed in between. With the duration cut to 2 minutes meanwhile, it is 80 s.
  Another run added packs of 25 and 25 on the equator and three of 15 by the date line, which were reported, and of 25 and 26, which were not. `verify` passed each run.

**Seed 1,029** is no fault of this rule. Its fixes were rebuilt from the seed, and give the same single convoy of 27. Its trackers report every 30 s, and up to 44 s late.
As a pack pulls out, some of it is still reckoned to stand while the rest is over 120 m away, so it tears for three slices. The piece of 15 has heard neighbours, so "it has left them", and becomes the crowd's heir as a stationary group.
No cut judges the heirs of such a group, and the other 12 rejoin it. With no fix late, the pack is held back. With all heard, both packs are convoys in the same slice as this one.
So the report is right, and the test expects a limit (N965) that this seed escapes.
