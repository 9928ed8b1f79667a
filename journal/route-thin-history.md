# New roads on thin history

**Problem.** After [return trips](route-young-model.md), a fleet of 400,000 still flagged 0.25% of normal trips in its second
hour. With one trip in 290 anomalous, only 51% of alerts were on an anomaly. The aim was 90%, which needs nine in ten of the
false alerts gone. A second aim was to flag every detour within 60 s of being 500 m off, where 97.6% were.

## The false alerts

In 60,000 vehicles on seed 1, with the large fleet's rules for recording, each was matched with the generator's earlier trips.

| earlier trips of that pair, in either direction | alerts |
|---|---|
| some, and none by that road | 58 |
| one to three by that road | 65 |
| more by that road | 20 |
| none at all | 2 |
| pace alerts | 6 |

So evidence that was there could remove only about half. The rest needed another sign, or silence.

## Options

We logged every look at which a route alert would have been raised, in four fleets of 30,000 with 2% of trips anomalous, and
replayed rules on the log. It has 129,714 normal trips and 654 detours and switches. With no alert raised no closure excuses anyone,
so it overstates the false alerts.

| a vehicle off its routes is reported | false | found | of those, in 60 s |
|---|---|---|---|
| always (as it was) | 426 | 455 | 409 |
| unless one trip took that road. The rows below include this | 241 | 449 | 387 |
| only if its pairs have 24 trips both ways, and its origin 24 | 19 | 150 | |
| only when it moves away from every known destination | 53 | 114 | 60 |
| only when it comes 300 m nearer to its origin | 5 | 260 | 43 |
| the same, or nearer to where it left its routes | 5 | 301 | 44 |
| that, or at once if its pairs have 20 trips out (**kept**) | 15 | 319 | 102 |

Waiting alone reaches 90% by giving up two thirds of the route anomalies. Moving away from known destinations sounds like a
hijacking, but it is also what a trip to a distant customer does before any has arrived. Turning back needs no destination.

## What the real runs added

| finding | change |
|---|---|
| a pair passed 20 trips while a vehicle was on a new road, and it was reported, once 45 km out | the doubt holds until it is back on a route |
| a customer just over 300 m from its depot gave 11 false halts, since so short a trip is never learned | no halt within 450 m of a depot. At 600 m, Chicago's tuning parts lost 7 more of about 1,700 anomalies |
| Chicago's errors on detours went from 27 to 139, since trips that end anywhere make every pair thin | only stops where a vehicle was seen to stand count. Counting the trips that pass a stop did not help (140) |
| a detour that touched a rare route at first was doubted to its end | one trip's road excuses a vehicle only while it is on it |
| a truck that drove straight away from two customers with 15 trips each was never reported | 30 trips are enough if each stop has 12. One more false alert in the log |
| a declared truck on the road to the wrong customer was not reported | declared trips are judged as before |

## Result

On seeds that nothing was tuned on. Each cell is found, precision, and detours in time.

| | before | after |
|---|---|---|
| the second hour of 400,000 | 79.0%, 51.3%, 90.9% | 70.6%, 92.2%, 43.3% |
| the first four hours of 400 | 56.1%, 96.4%, 96.6% | 53.2%, 99.1%, 54.0% |
| after five hours | 97.9%, 99.6%, 97.6% | 97.8%, 99.7%, 96.7% |
| the same, with anomalies in the history | 96.4%, 99.7%, 96.3% | 95.6%, 99.7%, 91.7% |
| the same, 20,000 vehicles | 96.9%, 98.7%, 94.3% | 95.8%, 98.9%, 88.8% |

The first aim is met, **at the cost of the second**: after five hours some pairs are still under 20 trips. On ten tuning seeds with
anomalies in the history, 91.8% of detours were in time, 94.9% without the rule for thin history, and 92.2% without the one for a
single trip's road. We took the trade because false alerts from every depot at once teach dispatchers to ignore them all.

Looking takes 7 to 9% less time at 90 and 120 minutes (`cost --preset peak --vehicles 20000`, three seeds, old and new side by side),
probably since fewer strays mark their ways.

## Late detours

On 30 tuning seeds 37 of 1,423 are late. Of those, 21 are still beside a normal route of their origin at the deadline. Traces of the
others show closure excuses, thin history, return routes, and trucks that left such a route just too late.

| option | verdict |
|---|---|
| report at the first look if it is 500 m off and nobody else has avoided the road ([patch](experiments/first-look.patch)) | 97.75% in time, not 97.40%, and the median alert 21 s sooner, with the same precision. **Not kept**: it moves most detour alerts, so a data folder of 0.2.0 no longer verifies. It needs rules that are versioned by slice |
| a quiet road's closure needs a witness on every stretch, not on any | Not built. Most detours that were excused had only partial witnesses, but so did over a hundred trucks round real closures on 24 seeds, and precision with closures is 92% |

## Still open

- Declared trips gain nothing: their second hour's precision is 54%.
- Turning back was judged on generated roads. Hairpins and ring roads turn back too, and there a young model alerts as it did before.
- The reference has only today's rules. A history from 0.2.0 in which these rules would have withheld an alert does not verify without `--no-routes`.
