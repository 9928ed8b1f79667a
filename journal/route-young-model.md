# False alerts from a young route model

**Problem.** In its second hour a new model flagged 1.3% of normal trips, which at 2M vehicles is over 100 alerts a slice.
The aim was under 0.5%, with a precision near 90%, and no loss once the model is mature.

## Waiting longer before a young place alerts

In the second hour of a fleet of 20,000, 96% of the alerts on normal trips were route alerts, on 3 to over 100 trips of evidence. We inferred that they were trips
to customers whose first trips have not ended yet. So we tried stricter tests of a *regular* place. Each cell is found, then flagged, on seed 1 (and 2 and 3 for the last two columns).
The first is `generated --preset peak --vehicles 10000 --anomaly-share 0.04 --duration-s 7200 --after-s 3600`.

| a place is regular with | the second hour | the first four hours | after five hours |
|---|---|---|---|
| 12 trips on normal routes, and 80% (as it is) | 66%, 1.36% | 61%, 0.43% | 97.5%, 0.06% |
| 12 and 90% | 57%, 0.88% | 57%, 0.28% | 97.5%, 0.06% |
| 24 and 80% | 44%, 1.11% | 42%, 0.22% | 96.6%, 0.04% |
| 24 and 90% | 39%, 0.72% | 39%, 0.15% | 96.6%, 0.04% |
| as it is, with at most 10% of trips to places reached under 5 times | 62%, 1.15% | 61%, 0.35% | 97.5%, 0.06% |
| as it is, with at most 2% to places reached under 3 times | 44%, 0.66% | 50%, 0.31% | 94.5%, 0.06% |

None removes the false alerts; each trades them for missed ones, and the second hour's precision stays between 52 and 65%.

The share of 90% looked the best trade, and failed a fuller test. Where the history holds anomalies too
(`--calm-s 0 --anomaly-share 0.12`, 16 seeds), their stray routes keep places under it for good, and 89.3% are found, not 96.8%.

## A wrong guess

We thought that a cure had to count the trips still under way. Matching each false route alert with the generator's
record of earlier trips showed otherwise. Of 545 in the second hour, on four seeds:

| when the alert was raised | alerts |
|---|---|
| no trip to that customer had ended yet | 27 |
| some had, and none by that road | 278 |
| one or more had, by that road, or the trip was still counted from its last origin | 240 |
| of all these: a trip had already driven that road the other way | 489 |

So it was small samples, and not censoring. Twelve trips miss a road with a share of 23% once in 23 times, and a depot is
scorable long before each of its customers has twelve. No threshold can fix that without waiting. More evidence can.

## Return trips

Each place now remembers up to 64 places that trips came from. A vehicle that is about to be reported is first compared with
their routes to its origin, in reverse. The rows build on each other. Each cell is found, flagged and precision, on seeds 1 to 4 for the
second hour and 1 to 32 for the first four.

| step | the second hour | the first four hours |
|---|---|---|
| before | 67.0%, 1.34%, 58% | 54.7%, 0.59%, 81% |
| normal return routes excuse a vehicle, from places where the origin's own routes end | 67.0%, 0.39%, 83% | 54.7%, 0.13%, 95% |
| a stop that three trips came back from is no halt | 67.3%, 0.28%, 87% | 54.8%, 0.10%, 96% |
| places remember their sources, so the customer need not have been reached yet | 67.3%, 0.22%, 90% | 54.8%, 0.10%, 96% |
| under 20 trips, one return trip is enough; none counts from a stop on the way (**kept**) | 67.3%, 0.18%, 91% | 54.8%, 0.08%, 97% |

A false halt cost two alerts: the trip stayed open, so the drive home was then a switch of route.
On fresh seeds, the second hour went from 65.1%, 1.22% and 59% to 65.4%, 0.18% and 91%. [The manual](../docs/routes.md#accuracy) has the rest.
After five hours, 0.01% of normal trips are flagged and not 0.08%, since most of those were still of this kind.

**What it costs.** A detour that begins along a return route is reported only when it leaves that. At 20,000 vehicles 94.3% of detours
are in time, against 94.8%. A driver who comes back by a forbidden road three times can go out by it unreported while the pair is young.
An excused vehicle is compared with the return routes again at every look. In `cost --preset peak --vehicles 40000`, three runs side by side,
looking took 25 to 28% longer at 90 minutes, and 12 to 20% at 120. That is about 2 ms of the 25 that a slice's scoring takes. The model is 2% larger,
and with fewer strays marking their ways, the table of conditions is under half its size.

| option | verdict |
|---|---|
| any one return trip is enough, while the pair is young | 0.14% flagged, but one detour then excuses another: with anomalies in the history, 94.4% of detours are in time, not 95.6% |
| stop scoring an excused trip | a tenth fewer false alerts, and a point fewer anomalies found |
| learn each trip in reverse too | Not built. It would double the work of learning and the model's size |
| count trips under way | Not built. Only 22 of the 545 had a trip ahead on the same road and none back |

**Buses.** The first version found 100 of Chicago's 267 halts, not 210: on a loop, trips reach the origin from everywhere.
That one run was on the scored part of the data, with seed 1. The remedy was chosen on the part from 50% to 70%. Leaving out origins that are
on the way was not enough (107 of 178 halts, against 146). Asking that half of a place's trips go to the other gave 139, and 0.44% flagged in the second hour.
Leaving out sources that are on the way as well gave 146 again, for almost nothing.

But a model of over 1,024 places no longer finds out which are on the way. With that switched off, Chicago's halts found fell from 88 to 43.
So the trips that excuse a halt must also have been seen to stand at their end, which gives 89. Asking the same for detours
would take the cure from every fleet whose trackers switch off with the engine.

Most of the false alerts that were left went later, by [doubting new roads](route-thin-history.md).

## Still open

- The generator's trips come back by exactly the roads that they went out by. A fleet that drives rounds, or whose two directions
  are over 200 m apart, gains nothing. We have no real data of depots to say how common that is.
- A bus fleet of over 1,024 places loses some detours: 67 are found and not 74 in that trial, and 75 and not 76 at 30 s. If its buses stand at their stops, it will lose halts too.
- A model from 0.2.0 knows no sources, and gains each with the next trip from there.
