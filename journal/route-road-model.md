# A road model that the whole fleet teaches

**Problem.** The [model of places and routes](route-model.md) could judge a trip only after twelve others from the same origin.
After an hour of 1,775 Warsaw buses it could score none. With traffic lights, one alert in four was false. It had four families of
exceptions for thin history. Its last commit is `37990f9`, which also has the evaluation used here. The other `route-` entries describe it; their
parts on jams, closures, stuck trackers and the cluster still hold.

## The design

Three forms were weighed on paper. A table of cells for each origin leaves a vehicle from anywhere else with nothing. A Bloom mask of
origins in each cell has no counts, and fills up in cities. The third was built: each directed cell lists the *flows* (pairs of
start and end tile) that drove it, in four bytes each. "Of the trips that came this way, how many went on here" is then an intersection of lists, as in
iBOAT, for any vehicle. That stands in for a table of turns, with a longer memory. A vehicle follows one flow, so the usual look is one search.

## Both designs

Tuning used seeds 1 to 6, half of Warsaw's lines, and Chicago's trips from 50% to 70%. These figures are from seeds from 9000, the other lines, and the last 30%.

| | places and routes | road model | aim |
|---|---|---|---|
| Warsaw: trips that can be scored after an hour | 0% | 79% | 80% |
| detours found across the blocks | 0.4% | 78% | 80% |
| detours found along other lines' streets | 0.6% | 17% | 80% |
| untouched trips flagged | 0.1% | 1.8% | 2% |
| Chicago: errors, against iBOAT's 32 | 13, by borrowing that no large fleet has | 17 | 16 |
| Chicago: normal trips flagged, undeclared | 5.2% | 0.4% | |
| generator with lights and varying drivers: found, precision | 93.8%, 77.0% | 94.8%, 92.7% | 95%, 95% |
| plain generator | 97.1%, 99.3% | 96.2%, 97.7% | |
| the first four hours | 55.2%, 99.0% | 68.4%, 91.4% | |
| the second hour of 40,000 vehicles | 61.2%, 94.9% | 78.1%, 50.0% | |
| closures: trips flagged that go round | 11% | 18% | |
| 400,000 vehicles at 90 min: CPU a slice with three copies | 434 ms | 547 ms | no more |
| the same at 60 min, when they score 40% and 96% of trips | 353 ms | 690 ms | no more |
| model at 90 min | 83 MB | 78 MB | no more |
| lines of source and examples | 6,341 | 5,450 | a third fewer |

CPU was measured side by side on a busy shared machine, a few small changes of rule before the last. Neither was run at 2M for this. A vehicle's state
grew from 56 to 64 bytes.

The road model is kept, because the other does nothing for a real fleet that has no depots, and is wrong at traffic lights. It pays in precision
while a generated fleet is young, and in CPU. It also lost times by the hour, and the alert for changing routes where two cross.

*Can be scored* means a company of two, the least against which evidence can add up to an alert. Warsaw has 95% with one, and 65% with three.

## What each step gained

These are from the tuning parts.

| change | why | before | after |
|---|---|---|---|
| teach long trips in pieces; mark streets to 62 m, and count the distance on none | after 70 minutes only 19 of each bus's had been learned, and cells of 250 m leave nothing unknown in a city | Warsaw, across: 12% found, 3.9% flagged | 62%, 2.8% |
| a real fix off every street has no company | loops lie within a cell of each other | Chicago: 23 errors; across: 73% | 14; 83% |
| a street is known in both directions | trips that come back are a second sample | first four hours: 76% precise | 90% |
| check the street even while the guide fits | a detour beside the road stayed in its cells | Chicago: 26 errors; across: 78% | 16; 82% |
| trips from elsewhere count as at most seven | a crowd that shares a kilometre soon parts | second hour: 0.56% flagged | 0.43% |
| a witness of a slow area must be late beyond the stretch's spread | red lights passed for a rush hour | lights: 45 of 78 slow trips found | 70 |
| ask more of an alert from one stray in 600 looks on, not 400 (not kept) | a young model meets many usual roads for the first time | second hour: 0.56% flagged; across: 75% | 0.36%; 64% |

## What failed

- **Adding up small surprises** from turn to turn was meant to find detours along other lines' streets. It changed nothing: 10.9% with and without. A bus that
  turns where other lines turn looks like one of them, and an hour gives its own line two or three trips. That row needs the line as a declared input, or days of history.
- **A shortcut for well-trodden roads** was meant to spare young models the intersection, which is the largest part of a look's cost. It saved nothing: 47 ms a slice against 44.
- **A wrong guess:** that the fleet's rate of straying would tell a young generated fleet from Warsaw. In the second hour they differ by less than a factor of two, so one
  threshold trades the precision of the first against the detours found in the second.

The fault runner showed that an episode which replaces another was sorted before that one's end. The earlier design had the same order, and met it less often.

## The upgrade

Each stored route is taught as so many trips along it, while its part is loaded, within the memory that the old model took. A vehicle's state is converted at its
next look, so outcomes of 0.3.0 in a shard's log still apply. Copies of the control log that start from different checkpoints convert at different points, and
their models can then differ in the trips between the two.

Tiles stand alone, so the model could be split by area. It is not yet: every node still holds it whole.
