# Rush hours and closures on quiet roads

**Problem.** A stretch was everyone's trouble once three more vehicles had it than not. The generator's
roads see a truck every few minutes, so the third witness came too late. With `--rush-share 1`, 18% of
rush-hour trips were flagged and precision was 55%. The rush also hid a sixth of all halts and a fifth
of slow trips, since a slow stretch excused anything. With `--closure-share 0.3`, 29% of the trips that
went round were flagged, and precision was 83%.

Tuning used seeds 100 to 123. No stored layout changed: the new evidence is new keys in the same table.

## The tide

Districts already voted, and their size had made no difference. The fault was asking for a majority:
for twenty minutes, the trucks that left before the rush outvote those in it. But odd trucks are about
2% of those on the road, so an eighth is already far beyond chance, and it is reached before the first
truck has lost its two minutes. So vehicles are counted each round, by how slow they are, and the median
of the late ones stretches the usual range. That excuses a degree of slowness, not a vehicle: a halt, or
a truck that is slower still, shows as before.

| on 12 seeds | slow trips found, of 309, without a rush | with one | rush-hour trips flagged |
|---|---|---|---|
| a crowd is 6 vehicles and a tenth | 290 | 265 | 0.36% |
| 8 vehicles and a sixth | 302 | 283 | 0.36% |
| the same, with the range ending at 1.06 times the median, not 1.12 | 302 | 280 | 2.2% |
| 3 more than an eighth, and each route's own range stretched (chosen) | 302 | 282 | 0.27% |

A crowd of six let planted slow trucks excuse each other. A fixed margin sat beside a cliff that is set
by the generator's spread of 10%, so it would not have carried over to a real fleet. Three more than an
eighth serves a fleet of a dozen as well as one of thousands. Vehicles on a jammed stretch are not
counted, or one jam would raise the tide of a small fleet.

## One witness for a closure

The first truck round a closure is a detour in every respect. The second is too, unless one witness is
enough, and then a hijacker can hide behind any earlier stray. So the witness counts only for its own
way: a reported vehicle marks the squares that it drives, and a follower is excused only while it is on
them and nobody has got through. Followers keep marks fresh but make none, so every excuse leads back to
an alert. An excused vehicle used to be left unscored, even for a halt. It now stays a suspect.

| step | seeds | precision with closures | without closures: detours found | in time |
|---|---|---|---|---|
| before | 12 | 83.1% | 588 of 594 | 99.0% |
| marks, and 60 min of memory | 12 | 89.1% | 583 | 98.1% |
| a stray that rejoins also testifies for the other direction | 12 | 90.6% | 575 | 97.7% |
| evidence from one origin excuses only the marked way; finer marks | 12 | 90.3% | 588 | 97.6% |
| 40 min of memory; turning round is not slowness | 24 | 90.2% | 1,167 of 1,173 | 97.9% |
| followers refresh marks; crossing a route clears no suspect | 24 | 91.7% | 1,167 | 98.0% |
| a passing vehicle of any origin refutes a single witness (chosen) | 24 | 91.2% | 1,168 | 98.5% |

- **A wrong guess.** I blamed the 13 lost detours on the single witness. A trace showed that most were
  excused by the old rule for one origin, which took any way round and had gained a longer memory.
- **Built and dropped:** exact refutation, in which a passing vehicle cleared every square of its move
  for both directions. It saved 2 late detours of 589, and cost 0.4 points of precision and a third
  kind of key. Testifying for a longer piece of the oncoming road changed nothing.
- The last step lowers the score. The generator closes a path for one customer only, so other trucks
  drive through its closures, and ignoring them pays. On a real road they prove it open. On Andorra's
  busy valleys the step took declared detours in time from 95.3% to 97.7%.

## Result

On seeds from 9000, a rush hour gives 96.5% found, 0.16% flagged and 96.3% precision. Closures give
98.1%, 0.49% and 89.9% over 100 seeds, just short of the aim of 90%. What is left is mostly the first
truck in each direction. The price is that a planted detour which starts like the one before it is
flagged only where the two part: detours in time fell from 98.5% to 97.7% on those seeds.

With 30,000 vehicles, old and new rules run side by side on a loaded machine, assessing took 8% to 14%
more CPU time from the third half hour on, all of scoring 4% to 11% more, and lessons were a fifth larger.

## Every late detour

On the same fresh seeds, by whether the trace shows an excuse, and whether declaring the destination cures it:

| | found | late | on a normal road to another customer | excused for a while | neither |
|---|---|---|---|---|---|
| 400 vehicles, 20 seeds | 969 | 22 | 13 | 6 | 3 |
| 20,000 vehicles | 1,788 | 93 | 71 | 12 | 10 |
| Andorra, 6 seeds | 254 | 34 | 20 | 7 | 7 |

Andorra's count includes three that were flagged too late to count as found. The first class cannot be
cured without a destination: the truck is doing what its depot's trucks do. A truck's own habit would
tell in the generator, where each serves one customer, but would flood a fleet that serves many. The
second is the price above. Plots of nine of the last class showed two causes, both still there:

- The detour ran along or beside a way that the model counts as normal, mostly one that earlier detours had taken.
- The truck drove past its declared destination along a route that goes on. Cutting routes at the
  destination would also flag a truck that has to pass it and turn, and I have not measured that.
