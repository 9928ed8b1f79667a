# The route model

The [road model](route-road-model.md) has replaced this design.

**Problem.** Judge a trip while it is under way, with no map and no destination, for 2M vehicles, to the
bit, in a few bytes of replicated state each.

## Real paths, not cells

Two designs were weighed on paper, and only the second was built. A table from (origin, cell) to a mask
of routes needs one look-up a move, but its tolerance is as coarse as its cells, it takes about five
times the memory a kilometre, and it cannot say "1.4 km off" or draw a route. The other keeps one real,
simplified trip for each way out of a place.

- A vehicle follows one route, its guide, so most looks are one short search. The model stores how far
  each two routes of a place stay together. So "the routes that fit the path so far" can be worked out
  from the guide and the distance along it, and the vehicle keeps no path: 56 bytes in all.
- Routes pool their trips while together, and each is normal only as far as three trips went its way.
  One detour is thus normal up to its fork and no further, with no rule of its own.
- Pace is two cumulative sums against the usual range. A slow ten minutes then shows in a long trip too.
- A segment's end may be reckoned 35 s past a corner, so a look fetches real fixes before it records or
  raises anything.

## What the measurements changed

Tuning used the generator's seeds 1 to 16, and the Chicago trips from 50% to 70% of the way through.

| change | why | before | after |
|---|---|---|---|
| take the nearest fitting route at a fork, not the busiest; three trips as evidence, not seven; times from four trips, not eight | plots showed the guide hopping to a crossing route, and the true one lost | 94.2% found, 0.24% flagged (8 seeds) | 95.4%, 0.08% (16 seeds) |
| a young pair's rare route gets the benefit of the doubt; 80% regular, not 70% | a pair's third path was flagged until its third trip had ended | first four hours: 1.83% flagged, 57% precision | 0.51%, 83% |
| 128 routes a place, not 48; someone else's place excuses a halt on the route only within 100 m | large depots lost normal routes, and in a dense city most halts were near some place | 20,000 vehicles: 72% of halts found, 0.62% flagged | 93%, 0.20% |

One gain was a change of measure. The generator marks a detour from when it is 500 m off, and the first
scorer called an alert more than 3 minutes before that a miss. Some detours run beside their route for
longer. Counting any route alert on that trip took found detours from 740 to 782 of 784, together with
small changes to the rules made in the same step.

**A wrong guess.** With 25 m of noise and every tracker late, 0.54% of normal trips were flagged. I took
that for false departures from the yard, and checking departures against real fixes changed nothing. The
alerts came after arrival: reckoning from a parked tracker's jitter looked like crawling. Trusting the
real fixes of a vehicle that was standing gave 0.37% on those seeds. On fresh ones it is still 0.56%, so
the cause is only partly removed. Seeds from 1000 were seen before this change, so the figures
were then taken from seeds from 2000.

## Everyone's trouble

Counting troubled vehicles on a stretch is not enough: on a busy motorway three odd trucks meet by
chance, and three trucks hijacked together would excuse each other. So vehicles that pass as usual vote
against, which also erases the entry and keeps the table small. With 40 trucks through a crawl, a
standstill, a rush hour or a closure, at most two are flagged, and none when they come 10 s apart.

The rush-hour story found three faults in the times by hour. An hour's pace was stored relative to a
median that later moved. A learned hour silenced the witnesses, so two trucks were flagged again each
time the hour changed (8 of 40). And a long rush became the overall median, so that ordinary trucks
after it were "fast".

The generator later got a rush hour of its own, and 46% of the trips in it were flagged (each depot had
its own hour then). The stories had a truck every five minutes at worst, all on one road. Here each of
many roads sees a few trucks an hour, and the third witness comes too late. With one hour for all depots
and a vote for the whole district, it is 17%. Districts of 6, 12 and 23 km gave 17.6%, 17.2% and 17.1%,
so size is not what is left. In one seed, 60 of the 94 remaining alerts came in the first twenty minutes,
when trucks that left before the rush still drive at the usual pace and vote against.
[Counting the late ones](route-shared-trouble.md) replaced the districts' votes.

## Late detours

Of 782 detours on the tuning seeds, 18 were flagged over 60 s after being 500 m off. Traces of several
showed four causes.

- The suspect was judged by its latest two fixes, which run up to 45 s past the slice. A short excursion
  was over by then. It is now judged by all its fixes since the last look.
- A suspect that stopped at a light was not judged until it moved again. Now it is.
- A generator bug: a customer next door to its depot had a path of one point, which nothing was ever
  near, so its detours were "500 m off" from their first second. Correcting that is a change of measure.
- The truck was on a normal road of its origin, to another customer. The generator measures from the
  pair's own paths, and nothing but a declared destination can tell. This one remains.

On fresh seeds 9 of 921 are late, against 12 before, and 1 with the destination declared.

## Chicago: the first attempt

The aim was half of iBOAT's errors. With the destination given we make 58 to its 31, and 65 to its 26 at
30 s. We raise a third to a half of its false alarms, and miss a quarter of the detours. iBOAT had an
oracle's threshold, but that is not the main cause. The trips are arbitrary pieces of bus loops. iBOAT
draws on every past trip that passes both ends, while we use only those that started at the same place,
and stay silent without them: on the trips whose origin we can score it is 30 to 19. Other misses are
planted detours that run along another normal road of that small grid. Requiring less evidence traded
misses for false alarms (26 + 3 became 9 + 5 on the tuning part) but doubled the share of normal trips
flagged, and later steps gave some of it back. Scoring a declared trip by its own pair's history cut the
errors over all pairs from 73 to 54. [Borrowing](route-borrowing.md) came next. iBOAT was written from memory of the paper's algorithm; only its abstract was at hand.
