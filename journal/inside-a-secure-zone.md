# One definition of "inside"

## The problem

Testers (models) found four thefts in plain use that raised nothing: [N1060](bugs/N1060-backlog-hides-a-theft.md),
[N1061](bugs/N1061-slow-tracker-leaves-a-new-zone.md), [N1062](bugs/N1062-stop-with-the-engine-off.md) and [N1063](bugs/N1063-second-tracker-hides-a-theft.md).
The first two fell between three definitions of being inside a secure zone:

| definition | held | decided |
|---|---|---|
| `within` | for two fixes that span 8 s | at each fix |
| `asleep_in` | after 30 s of silence, if no last fix was outside | at a slice's end |
| `slept_in` | after 120 s and three intervals, if the last fixes disagreed | only at the waking |

None covered a plan that came between two fixes, or a short silence. The third let all that arrived during the sleep have a say.

## The test came first

`triage/tests/guard/thefts.rs` draws 1,500 stories of each kind and judges them by the true path. It varies the tracker's rate (1 to 30 s), phase, delay, noise, sleep,
jamming and backlog, the yard (60 to 600 m), and the instant of the plan. Half of the runs restart triage after each slice. It takes about 5 s on a busy machine.

| wrong, of 1,500 | before | after |
|---|---|---|
| a theft, with the tracker on | 2 | 0 |
| a theft after a sleep | 39 | 0 |
| a theft after a sleep whose last fix is 80 to 800 m off | 475 | 22 |
| a theft beside a second tracker | 913 | 0 |
| a stop with the tracker off, one too long and one short enough | 1,184 | 0 |
| honest: it stays in its yard | 0 | 0 |
| honest: it sleeps beside the yard with such a wild fix, and drives on | 14 | 38 |
| honest: it left up to five minutes before its plan | 21 | 53 |
| honest: 3% of its fixes are wild, and it is taken for two trackers | 0 | 2 |

Each theft is played with and without its backlog, and counts as missed if either is. No other rate in `docs/quality.md` moved.

An earlier tester's [sixteen stories](../tests/known-bugs/stress/fixed/sleepers-and-thefts.py), of 4,800 trucks, were not used in the design. Missed thefts fell from 23 to 8.
False exits rose from 160 to 235, nearly all at 30 or 60 s. Each is a truck that fell silent just after driving out, and got its plan in that silence.

## The design

`Scene::inside` in `guard/presence.rs` is the only thing that secures a truck. A fix in the zone counts once later fixes bear it out. If they cannot come in time,
because the tracker has missed a fix or the plan is newer than its last fixes, it counts unless the others refute it.

**A doubt secures the truck at once.** The one position that speaks against it is stored as the stay's *alibi*, and the truck is let go only if it is next heard there.
So late positions matter until the plan begins, and never after. That costs a new stored form of the guard's row.

| threshold | before | after |
|---|---|---|
| a silence | 30 s, or 120 s and three intervals | half an interval past the next fix, within 8 to 120 s |
| a lone fix outside is believed beyond | 300 m, and a late one at any distance | the 2 km that `leap` allows a fix |

The checks of a truck's course stayed. For a quick tracker the input does tell, and without them N663 and N855 would be back. That was not run.

Securing runs before each fix and once a slice, and walks a track at most once for each zone. A secured truck costs one look at its plans.
`scan` of a port of 40,000 trucks with plans, half of them secured and half asleep, took 18.7 and 19.1 s of CPU for 700 s, against 15.1 and 17.8 s before.
The machine was busy, and the new build had other changes to triage and detection too. Neither raised a guard's alert, and both took under 470 MiB.

## Options that lost

- **Count a late position only if its time is before the plan.** Rules older than two minutes may be forgotten, so at the waking the guard cannot know when a plan began. Not built.
- **Look further back for a new plan.** Two fixes of a slow tracker need 70 s, which is the edge of the shards' memory, and a question has one span for all vehicles. Not built.
- **Ignore late positions.** It deletes most code, and brings back [N351](bugs/N351-sleepers-search.md). Not built.
- **An alibi holds within half of its distance from the yard.** Built first. It missed 60 thefts with a wild last fix, and about half of those woke within that circle.
  With 60 m, and the next option, 19 were missed, and no more of the honest stories raised an exit. Only a late position keeps the half, since it mostly ends a backlog and is sound.
- **One fix inside is an arrival, whatever follows it.** That gave the 19. But it secured passing trucks with quick trackers (5 of 100), and parked ones with a wild fix.
  It now holds only for a slow tracker, and not if the fixes before and after are of one place. That costs 3 thefts.

## What stays

- Of the 22, most woke within 60 m of their wild fix, or it lay straight ahead of their arrival. Both look like a truck that had left.
- A truck that reports steadily and has one fix in the zone is not secured. That is the promise that one wild fix raises nothing.
- A truck that is moved unheard into a zone which its plan then names is not secured there. Nothing says that it ever was there.
