# A guard begins with its vehicle's last fixes

## The problem

A truck sleeps in a yard, gets its plan, and is driven off. To raise `exit`, the guard must know where it was. Release 0.6.1
searched history for that: an hour of 16 vehicles in each slice, and then an hour of 64, backwards for four days.
Five bugs had that one cause.

| bug | what the search did |
|---|---|
| [N65](bugs/N65-sleeping-truck.md) | It took two minutes for a night, and lost the race with the truck. |
| [N418](bugs/N418-large-plan-misses-dark-trucks.md) | It served 96 vehicles a minute, so a large plan missed `dark` and `exit`. |
| [N433](bugs/N433-dead-store-loses-an-exit.md) | It needed the object store. |
| [N124](bugs/N124-lost-file-hides-dark-truck.md) | It needed files that could be lost. |
| [N351](bugs/N351-sleepers-search.md) | It could not afford the late files, so it invented an `exit`. |

## The design

**A rest is a function of the track** (`core/src/rest.rs`): up to four fixes, and at times [a fifth](#a-fifth-fix), before three slices that have none. The four are the last,
the one before, one 10 s earlier to tell a place from a reflection, and one up to 40 s earlier for a speed. Only timely fixes decide it.
`scan` and `verify` work it out from whole tracks, and so check the shards' table without sharing it.

**The shard notes rests when it folds in a slice** (`node/src/shard/sleepers/`). All that it needs of the store is
`Shard::pausing`: the tracks that have three empty slices among the last four. That is two binary searches for each vehicle, in slot
order. Waking is noted too, or a rest of last night would pass for the fixes just before a slow tracker's view.
The changes are made on a compute thread, as the trips' are.

**The first shard keeps each vehicle's latest late position,** entered at each seal. It only keeps a truck from being secured. It raises nothing.

**The guard stores only [the late position](bugs/N984-forgotten-late-position-raises-exit.md).** It asks in each slice for those that have no past, or are silent and not secured. So erasure, retention and
late positions need no second copy of their logic in triage, and four fields of the guard's row went, with two stages of a slice.

| matter | how |
|---|---|
| triage is behind | An entry stays for an hour after it has ceased to hold. A vehicle keeps six, and loses first the briefest of all but its last four. |
| checkpoints | A part beside each of the trips': the changed rows, and all rows every fifth time, or after an erasure or a release. |
| handovers | Rests follow the shipment. Late positions stay, as late fixes do. |
| erasure | The edit of the catalog reaches the table. It is remembered while the shard's memory may still offer erased fixes. |
| memory | The table has an eighth, and a quarter of what the fleet leaves. [The leader logs that bound](room-for-sleepers.md). |
| the upgrade | Each leader reads four days, six hours at a time and newest first, and logs what each stretch showed. |

A sleeper with two fixes takes under 120 bytes of memory by the table's own count, and under 50 in a checkpoint (`most_checkpoints_have_only_*`).
The cost of `pausing` to a large fleet has not been measured.

## Options that lost

None of these was built. Each fell on reading the store.

- **Note a vehicle when it is evicted.** By then its earlier fixes have expired, at times that differ between copies, and a restart reloads none of them.
- **Note those whose latest stored fix is old,** which reads only the record. It depends on what had arrived when the entry was applied, so `scan` could not give the same.
- **Derive rests from the minute's file.** A vehicle that stops just before a cut shows only in the next, so every vehicle needs a row, or each file is decoded twice.
- **Keep every rest for an hour.** A tracker that reports once a minute rests after each fix, and would take over a kilobyte.
- **Let sleepers count in full against `memory`.** Rotating IDs would then shut out live vehicles for days, among them a sleeper that wakes.

## Wrong guesses

- Four entries, with the last two safe, seemed enough. The seeded test found a tracker of 37 s whose rest was gone with triage one minute behind.
- Late positions first expired by their time, as rests do. Retention goes by arrival, so a new cluster dropped them all. The simulation showed it.
- Rows that had expired came back after a restart, from an earlier part. A restore now lets the table expire again.

## What stays

- A rest is one try at showing that a truck is inside. That failed by the fence ([N600](bugs/N600-sleeper-by-the-fence.md), fixed), and if its fixes disagreed ([N601](bugs/N601-sleepers-last-fixes-disagree.md), fixed below).
- A backlog that arrives after the plan does not take back the securing, though it may show that the truck had left before. The table has only its last position, and the safer answer is to raise `exit`.
- A vehicle whose last fixes were in a file that was lost before the upgrade has no rest. Nothing then says that it exists.
- The vehicle's page still searches history, since it looks back further than four days. No rule does.

## A whole fleet that pauses

The first form handed each pausing vehicle's plain fixes to the deferred work, at 32 bytes each. No test of the table saw what that costs. The fault scenarios `burst` and `swamped` did:
when their flood of 100,000 vehicles stopped, every node grew by 170 to 220 MiB within two seconds. With 15 million fixes, `swamped` peaked at 805 MiB, against 494 for 0.6.1 and a limit of 768 (one run each, on a busy machine).

The tracks now wait as differences, in a few bytes a fix, and the same scenario peaks at 527 MiB (one run). Working them into the table at once would take no memory, but would hold the shard's lock while an outage's vehicles are entered.

## Last fixes that disagree

[One definition of "inside"](inside-a-secure-zone.md) has since replaced `slept_in` and the limit of 300 m. The checks of the course remain.

When only some of a sleeper's last fixes are in the yard, it is in one of two places, and no fix comes to tell which. So the guard now decides when it wakes (`Scene::slept_in`),
with one more fix in hand. That needs no new state. It was inside unless it wakes at the place outside, had plainly driven off, or cannot have got in from where it stood.
Only a real sleep counts: a tracker of 60 s is silent after every fix, and one wild fix would otherwise secure any truck that passes a yard.

A third fix in each rest was tried, and **failed**: a shard remembers only 30 to 40 s before a sleeper's last fix when it notes the rest, so a slow tracker has no third.

**The cost.** Take a slow tracker that is parked outside, whose wild fix falls into the yard just before the sleep, and that wakes far away. It now raises `exit`.
Its fixes are the same as those of a truck that was stolen from the yard, and trucks with such a plan sleep inside far more often than beside it.

A tester (a model) found that "had plainly driven off" allowed 70 m/s from a standstill. So a last fix that was thrown 300 to 1,000 m still hid the theft of a truck with a tracker of 5 to 15 s (N664).
The drive off must now be as feasible as the drive in (`can_reach`). The tester's counts of what stays are in [N663](bugs/N663-sleeper-beside-its-yard.md).

## The course before the sleep

That rule went by distances alone, and so invented exits (N663). A quick tracker's rest also shows a course, and two checks now use it:

- **`heads_for`.** A last fix outside is sound, however near, if the truck was moving in the yard and that fix lies straight ahead, to within a quarter of the way.
  The course is taken from the fixes up to the last one inside. The last two would not do: one reflection can throw both, and they then seem to agree.
- **`is_thrown_off`.** A fix inside is no arrival if it takes over 3 m/s² to swerve there. The course before must itself be steady, or a wild fix on the approach would undo a true arrival.

Trucks with an `exit`, of 100, before and now. The yard is 400 m wide, the plan comes during the sleep, and the noise is 3 m. No figure of the rule was changed after the first run.

| a fix every | 1 s | 2 s | 5 s | 10 s | 15 s | 20 s | 30 s | 60 s |
|---|---|---|---|---|---|---|---|---|
| false: it drives out | 14, 0 | 7, 0 | 14, 0 | 15, 0 | 27, 0 | not run | not run | not run |
| false: it drives through | 7, 0 | 10, 0 | 19, 0 | 11, 0 | 45, 0 | 46, 0 | 27, 27 | 0, 0 |
| false: it passes, and its last fix is thrown inside | 4, 0 | 17, 0 | 66, 36 | 99, 99 | 100, 100 | 99, 99 | 100, 100 | 100, 100 |
| true: it parked up to a minute ago, and its last fix is thrown 100 to 300 m | 100, 100 | 100, 100 | 95, 95 | 94, 94 | 97, 96 | 95, 94 | 93, 93 | 74, 74 |

The last row is the price: two more thefts of 800 are missed, whose wild fix fell straight ahead.

**What stays** is in the guarantees' table of what cannot be told apart. In 10 s a passing or parked truck can really turn in, and a tracker of 30 s leaves a rest of two fixes.
A truck that turns sharply at the gate and falls silent within 300 m also still raises `exit`. At 1 to 5 s its whole track would tell, but a rest keeps only four fixes of it.

## A second tester

Another tester (a model) wrote [sixteen stories](../tests/known-bugs/stress/fixed/sleepers-and-thefts.py) for 4,800 trucks, in yards of 80 to 400 m at any angle, with 3 or 8 m of noise.
They pull and brake at 1 m/s². A wild fix is 80 to 300 m off in any direction. Wrong answers, after the fix of [N853](bugs/N853-wild-fix-hides-a-fresh-arrival.md), which mended two:

| story | a fix every 1 to 5 s | 10 or 15 s | 20 to 60 s |
|---|---|---|---|
| stolen, with no wild fix: parked, switched off on arrival, after a short sleep, or jammed | 0 of 574 | 0 of 369 | 0 of 557 |
| stolen, and its last fix is wild | 0 of 328 | 4 of 236 | 18 of 336 |
| stolen, and its last two are, if it reports every 5 s or oftener; else one | 5 of 123 | 1 of 77 | 0 of 100 |
| it stays, passes, is parked outside, or left a kilometre ago | 0 of 439 | 0 of 290 | 0 of 471 |
| it fell silent within 400 m of driving out, before its plan | 11 of 336 | 21 of 212 | 138 of 352 |

The slower trackers' errors that were looked at are the stated limits: a wild fix straight ahead or over 300 m off, or no fix that shows a course. All but two of those missed thefts are of one story, in which the truck is shunted just before.
The two more of 800 that the section above misses are of the first kind, and cannot be told from a truck that drives out. The quick trackers' errors can, and are [N855](bugs/N855-four-fixes-misjudge-a-quick-sleeper.md).

On a cluster, [another script](../tests/known-bugs/stress/fixed/N852-changes-around-thefts.py) changes plans, tags and zones around each truck's trip, kills the coordinator twice, and holds the alerts against a plain model.
Its first three runs found nothing in 419 breaches that were due. Reading the code found [N852](bugs/N852-stale-place-misjudges-a-new-secure-zone.md). The script caught that only once each truck had a plan before it was shunted.

## A fifth fix

N855's trucks all lack one fix, but not the same one. So it is chosen by shape: **the latest that is less than half as far from the fix of 10 s before as the last is.**
For a truck that drives, that lies midway. After a reflection, it is the last sound one. If there is none, the fix before that of 10 s is kept, to tell whether that is wild.
A rest has it only if its tracker reports oftener than every 10 s, and its place changes by over 60 m in the last 10 s. The format is unchanged.

The guard then has three new checks. A fix midway shows a truck under way. Each step out of the yard must be one that it can have driven. Two fixes give a course only if they are not much closer in time than the fix that it judges.

The options were tried on a port of the rule to Python, with trackers of 1 to 5 s. The first column has 19,259 trucks of the tester's stories.
The second has about 32,000 with reflections of up to 8 s, scattered fixes, or one wild fix, mostly just after parking. Its sample differs from row to row, so each has its own figure for the old rule.

| option | wrong, of the tester's | of the others, before and after | newly wrong among those |
|---|---|---|---|
| the old four | 235 | | |
| four, with the chosen fix in place of the last but one | 176 | 1,722, 860 | 29 |
| the same, and a fix midway shows a truck under way | 23 | 1,722, 860 | 29 |
| five | 176 | 1,781, 402 | 11 |
| five, and under way | 14 | 1,781, 407 | 14 |
| the same, and each step | 13 | 1,781, 385 | 10 |
| the same, and no course from close fixes (24,000 others) | 12 | 1,304, 299 | 6 |

Four lose because a jump needs the fixes on both of its sides. Of the last row's six, five are thefts whose wild fixes fell along a course. Over 1,000 others are mended for them.
The built rule also counts any step that is out of reach against the last fix, which the port does not.

**What failed.**

- Giving a tracker of 10 s a fourth fix in the same way mended about 570 missed thefts among 8,000 of the others. But it invented 17 exits among the tester's, for 12 that it mended. It was left out.
- Taking the fifth only from the last 8 s gave courses from fixes 1 s apart, and more errors.
- The first build missed a theft without a wild fix, in one of three runs of the script. Noise on two fixes 2 s apart passed for a course. That led to the third check.

The first build, without the third check, was run on the tester's script with seeds 1, 201 and 202. With a fix every 1 to 5 s, invented exits fell from 36 to 3, and missed thefts from 15 to 4, one of them the new one above.
No slower tracker's answer changed.
The final build, with seeds 201, 301 and 302, took invented exits from 32 to 6 and missed thefts from 8 to 1. No theft was newly missed. One of the six is new: a truck that left straight, with 8 m of noise.

**The cost.** A rest with a fifth fix packs into 4 to 6 bytes more, and the others into none. If all of 12 million vehicles had one, that is 72 MB for each copy.
Choosing a rest's fixes takes 61 to 94 ns for a quick tracker, against about 40 before, once for each silence (the best of 200 loops, on a busy machine).

**What stays.** A truck that covers under about 100 m in its last 10 s may have no kept fix that is 30 m from both ends. It looks like a parked one with noise and a wild fix, so `exit` is raised.
In the test that befalls 6 of 300 that pull away, against 285 before. The test first asked for none.
