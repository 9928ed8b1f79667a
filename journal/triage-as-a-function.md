# Triage as a function of the sealed input

Up to release 0.5.0, triage looked at the fixes of the present whenever it got round to it. A failover or a pause therefore changed what it found,
and three layers made up for looks that it had missed. Seven open bugs came from that (F199, F246, F256, F481, F542, F582, F583).

## The design

- `crates/triage` is a state machine without I/O or clocks. It takes each slice once and in order, with its events and the rules in force.
- It asks for evidence in a few rounds a slice: some vehicles' timely fixes, and counts around some places. The answers depend on the sealed input alone,
  from a shard's memory or from the archive. Its limits are counts.
- `dispatch/src/triage/driver.rs` runs it on the coordinator. One swap of a head record commits the cursor, the changed state and the assessments, so a successor goes on from there.
- A change of tags or points first pins the old record if published slices still wait. Mutes and zones keep their own past.
- Publishing never waits for it. Webhooks do, so that what they send does not depend on who is ahead.
- `scan --triage`, `verify --triage` and the corpus run the same machine on `Local` evidence.

## The ledger of inputs

Two inputs were at first kept nowhere: whether the cluster was taking positions, which the coordinator tells from the nodes' counts (`intake.rs`), and the slice from which a change of the rules held.
So `verify --triage` failed after a stop, a mute or a change of tags ([K38](bugs/K38-verify-triage-after-a-stop.md)).

| option | verdict |
|---|---|
| Tell an outage from the fixes. | Impossible: a slice without fixes is also the silence of a fleet's only truck. |
| Shards log their refusals. | A shard with a full disk or no leader can log nothing, and a gateway refuses before any shard hears of it. |
| Replay the dispatchers' log. | It is in words, abridges long lists, and has the time of a change but not the slice that first saw it. |
| The driver enters what it gives the machine. | Chosen (`inputs.rs`). |

The rules are a set of records, so the driver enters the records that differ from those entered last, and each change of the intake. It does so before it commits the slices, and under the same swap of the head, so a deposed coordinator cannot.
A steady cluster enters nothing. A successor enters all rules anew only if they have changed since its predecessor's last entry. A new kind of rule is logged by adding its prefix to one list.

**Tests.** `the_same_alerts_are_raised_with_and_without_failovers` compares a simulated cluster's assessments under faults with a replay.
`a_machine_that_is_loaded_anew_after_every_slice_finds_the_same` guards the checkpoints.

## The corpus

`crates/triage/tests/corpus` tells 34 stories, most from `bugs/`, each with eight trackers (a fix every 1 to 30 s, 2 to 6 m of error), and runs real detection on them.
Release 0.5.0 was given the same fixes on a node, with [`corpus-on-a-node.py`](experiments/corpus-on-a-node.py).

| | 0.5.0 | first version | now |
|---|---|---|---|
| owed alerts that are raised, of 144 | at most 136 | 133 | 139 |
| false alerts in the stories, of 128 that owe none | at least 17 | 0 | 0 |
| false alerts in 30 minutes of 15,000 generated vehicles | 14 | 17 | not run |
| the same, after the rule for groups and the generator changed | not run | 24 | 2 |

The figures of 0.5.0 are bounds, since a node lists only an incident's latest raising, and six stories end as convoys.
The five misses all have a fix every 20 or 30 s.
These are the scores of one seed, on the stories with which the rule was written. The first run had 10 m of error, and a recall of 0.76: detection then takes most standing groups for convoys, which are alerts anyway.

## Turnover on the first day

The first version was no better than 0.5.0 in recall, and worse in generated traffic, where the test's bound was raised from 15 to 25 to fit. It is 15 again.
Both faults were in how the first day tells a depot: by members that have both joined and left.

**A group of five cannot show that.** It ends when its first member leaves. Of the 24 false gatherings, 22 were raised at such an end. We listed who stood within 300 m of each, and when:
some had long been there, others had come one by one, one or two left, and the rest stood on for minutes. Such a group is now looked at once more when it ends, and is not raised if most of it still stands there.
That holds only for those that are held because some members had long been standing there. Dropping every held group at its end would lose real meetings, which is why they were raised. The place is not learned, since one departure is little proof.
The price is a meeting at a parked truck from which one or two drive off and the rest stay, if it is unwatched and on a large fleet's first day.

**Slow trackers faked it.** A jam was born with twelve members, and the other eight qualified a slice later. When it cleared, it had had both joiners and leavers, so the five who stayed were taken for a depot.
Those that join within `gap_ms_max` of the birth are now founders.

| `CORPUS_SEED` | 0 | 1 | 2 | 3 | 11 | 12 |
|---|---|---|---|---|---|---|
| false gatherings in generated traffic: before | 24 | 27 | 27 | 22 | 16 | 23 |
| with the look at the end | 2 | 6 | 3 | 5 | | |
| with both | 2 | 5 | 3 | 5 | 5 | 5 |
| owed alerts that are raised: before | 133 | 138 | 136 | 133 | 133 | 132 |
| with the look at the end | 133 | | | | | |
| with both | 138 | 141 | 138 | 136 | 137 | 136 |

Both rules were written from seed 0, and 11 and 12 were run only afterwards. The stories' precision did not change: seeds 2 and 3 raise the light as an outage begins, with a fix every 30 s.
The 139th alert is no gain of the rules. The story that stops and goes began with a leap of 300 m by mistake, which made its group suspect.

The stories all have a watched member, so none was ever held. Six more now try that, each 24 times (`stories::held`). Without the look at the end, all 48 depots among them are raised; with it none, and all 96 meetings still are.
They also showed that five who drive off in five directions can have a median velocity of 3 km/h, and were raised as creeping. A group most of whose members drive no longer creeps.
With seed 1, three of the 24 meetings that are switched off are raised as creeping, at 3 or 4 km/h, probably from the noise of their last few fixes. Seeds 2 and 3 got one and two wrong there too.
Once the trackers are off, the fixes in view span ever less time, until noise is a speed. Creeping now needs fixes that span 20 s. Seeds 0 to 5 then raise none as creeping, and one yard of 432 as a gathering.

## What the input cannot answer

- **A light and a halt.** Until the trucks drive on, both give the same fixes, so only a duration can part them. It was about 60 s and is now 105 s, between the longest light (90 s) and
  the shortest halt (120 s) of the stories. A halt of 80 s is no longer raised.
- **A halt that ends in an outage.** Only the time that fixes bear witness to counts. Trucks that left 1 s or 70 s into a gap can be next heard at the same spot.
- **A U-turn between two fixes.** Without `speed`, a parked truck with one bad fix sends the very same ([F246](bugs/F246-silence-after-a-u-turn.md)).

## Tests of 0.5.0 that contradict each other

[The review of changed tests](changed-tests-0.6.0.md) left three of triage's open. In each, another test demands the opposite for the same fixes.

| 0.5.0 demanded | but also |
|---|---|
| an alert for five trucks that stop 450 m from their company for 110 s, and for 80 s across an outage | none for the same 450 m and 110 s "at a light". F199 is that waits of 60 and 90 s were raised. |
| no alert for a meeting at whose place a sixth vehicle stops 40 s after it | that is also a latecomer, or one who fetches the goods. The corpus demands an alert when two stand on there (`the visitors leave`). |
| no alert for a halt 340 m from a depot of 12 that the trucks had stood in | it is over 300 m from their company, and is raised beside a depot of 20. Only the grid of usual places, into which small depots alone were entered, made the difference. |

The second and third are choices between two readings of one input, and we take the one that loses no alert.

Two ways to win back short halts were [tried](experiments/short-halt-and-back.patch). With 100 s in place of 105 s, the halt of 110 s was raised, and so was the light of 110 s in the other test.
Raising a halt of 60 s from which the trucks drive back passed a test with scripted groups, and fired in 0 of 8 runs behind real detection: the way out and back has made them a convoy by then, which is an alert anyway.
So a short halt loses its place, and seldom its alert. `trucks_whose_halt_is_as_short_as_a_light…` holds that for trucks that drive on, drive back or are switched off. Those that part at once are not raised, like trucks at a junction.

## The rules in detail

Speed, heading and length come from the last fixes of up to 40 members, and are renewed every minute.

A standing group of at most three times `group_size` is *alone* if its place is not *usual*, and fewer than three other vehicles stand or
crawl within 300 m. It is a gathering once its fixes show that it has stood alone for `duration_ms`, or for 105 s if it has driven over 300 m
from where it last had company. A group that forms alone has done so when it is born, and one that has driven there and is then switched off is raised when it ends.

A place is usual once three different groups have stood there, or one has for an hour. It is forgotten
after 30 days without any. An alert that has lapsed is raised anew if its group moves and is a concern again. So is one that
others have taken over.

A suspect group is never a concern. If it is a convoy, it counts as muted for as long as it lasts, with that reason and no points. So no webhook is sent it.

On its first day triage knows few depots. A group that was not seen to move then also needs most of its first members to have been over 300 m from
there shortly before they met. If they were not, or if members have both joined and left, the place is taken for a depot. Those that join within `gap_ms_max` of its start are first members.

If it finds over 20 unknown places in ten minutes, as in a large fleet, a group without a watched member must also stay alone for another `duration_ms`,
or for 15 minutes if some of its members had long been standing there. One that ends sooner is raised at its end,
unless it was held for the 15 minutes and most of its members still stand there, as when one vehicle leaves a depot.

One fix may be a bad one, so the
last 10 s of driving count only if earlier fixes, or the last fix's own `speed`, bear them out.

The alert ends when the vehicle reports again, is no longer watched, or has been silent for six hours. A lone fix at a new place after a long gap
neither ends it nor keeps it from being raised.

| when | then |
|---|---|
| the cluster was down, or refused all positions | that time does not count, and vehicles get `gap_ms_max` to report again |
| it has refused positions for over `lateness_ms`, and the vehicle's shard saves none | likewise, for up to five minutes |
| it has refused positions for that long, but the shard saves others | the silence is raised with the reason "unheard: positions were refused", and gets no points for being silent or new while that lasts |
| over 20 go silent in one slice, and more than still report | the feed may have failed. They get five more minutes, and are then raised at 100 a slice |

- The part of a halt in which no positions were saved counts only if the vehicles are next heard at the same place.
- On a large fleet's first day, unwatched vehicles that join some that are parked look like a depot if one leaves within 15 minutes and most stay.

- A truck whose tracker gives no `speed`, and reports every 15 s or less often, can be missed if it is cut off just after setting off or turning round.

| | limit |
|---|---|
| alerts whose members are looked up in a slice | 4,000, those that have waited longest first. All are ranked |
| standing groups looked at in a slice | 2,000 that are new or moving, watched ones first, and 2,000 others, each at most every 30 s |
| on the first day, groups whose approach is read in a slice | 64. The rest wait; past that many, one that ends is not raised |
| earlier meetings | among the latest 200,000 alerts on groups |

Triage runs on the coordinator, and commits its state together with its assessments. A new coordinator goes on from there. The shards answer
from memory while it is up to three slices behind, and from their files beyond that. Webhooks wait for it, and the feed does not.
`GET /v1/triage` gives the first and the last slice that it has taken.

Earlier meetings are read in the background, the latest first. While the object store is slow or down,
alerts are raised and ranked as ever, unless triage is so far behind that it needs fixes from there. But their `earlier` may be short.

If triage finishes nothing for 20 s while slices are published, `convoy status` names that as a problem, with its cause.
It does not hold up `status --wait`.
