# Borrowing the trips that pass a place

**Problem.** On the Chicago shuttles we found 45% of planted anomalies, and made 58 errors on detours to
iBOAT's 31 (65 to 26 at 30 s). A plot showed why: the trips start at dozens of stops along a few loops,
so most places have few departures and very many passing trips.

## Design

Looking up passing routes while scoring would need a spatial index of routes, and a guide that names a
place as well as a route. Only the other way was built: when a trip is learned, each known place that it
passes learns its rest too, in a second copy of the place. Scoring is unchanged, and the vehicle's state
does not grow, since odd place IDs name the copies. The Chicago model went from 0.12 MB to about 0.5 MB.
Lending stops above 1,024 places, which bounds its work in a large fleet.

## Steps

Trips up to 50% taught, and those from 50% to 70% were scored, with two planting seeds. The figures are
for the first seed, as recorded. iBOAT makes 20 errors there.

| step | errors on detours, declared | found, undeclared | normal trips flagged, of 178 |
|---|---|---|---|
| before | 63 | 30% | 4 |
| places learn passing trips | 26 | 43% | 5 |
| an unscored trip joins the first place that it passes; a suspect that lingers is astray at 250 m; silence is not a stop | 15 | 54% | 9 |
| a halt is judged by every route that passes it; looser thresholds for borrowing and pace | 13 | 69% | 8 |
| the corrections for Andorra below, and a corridor of 130 m for 180 m | 21 | 64% | 7 |

**Borrowing hurt on real roads.** The lattice showed no harm. In Andorra's valleys every depot is on the
way of every other, and flagged trips rose from 0.10% to 1.2%, with precision falling from 97% to 75%:
trucks were matched to other depots' routes, and then "switched" back to their own. A place that is
regular by itself now never borrows for an undeclared trip, and only declared trips join on the way.
That gave 0.25%. The rest were two routes that part by a few hundred metres and meet again. Counting
routes as together within 330 m, not 250 m, gave 0.11%; 290 m did not help. These corrections cost
several errors in Chicago, and I kept them, since trucks on valley roads are nearer to what the product
is for.

**Tried and dropped.**

| idea | result |
|---|---|
| crossing a route does not clear a suspect | 0 to 2 errors either way |
| any route that passes the vehicle fits, whatever way it came | 15 errors became 30; but it found a fifth more halts, so halts use it |
| the same, only where evidence is thin | one error fewer, and 12 flagged trips for 8 |
| a declared trip may cross to another route on thin evidence | 2 fewer false alarms, 7 to 15 more misses |
| no alert within 400 m of the declared destination | 1 to 4 more misses, and no fewer false alarms on this measure |

## The held-out 30%

It had been scored for the first attempt. This work scored it twice, at both samplings: when tuning had
ended, and again after a fix for stuck trackers, which moved 23 errors to 22.

| sampling | found, undeclared | flagged | errors, declared | iBOAT |
|---|---|---|---|---|
| as recorded | 45% to 69% | 4.9% to 6.0% | 58 to 22 | 31 |
| 30 s | 44% to 66% | 3.7% to 5.6% | 65 to 27 | 26 |

The aim of half iBOAT's errors was still missed.

## Judging by streets

I had taken the false alarms for buses on rare ways, and the misses for detours along other normal roads.
Plots with the real fixes showed the opposite. Nearly every false alarm was on streets that many trips
drove, in a rare order. The misses were on no street at all, but never far from one, so the guide hopped
from route to route. A corridor of 130 m cannot see either, so `look/streets.rs` compares the last two
minutes of fixes with all of a place's routes, to 65 m and with their direction.

Tuning summed two parts (35% to 50%, and 50% to 70% of the trips) and two planting seeds. iBOAT makes 77
errors there as recorded, and 58 at 30 s.

| step | as recorded | at 30 s | what it did elsewhere |
|---|---|---|---|
| before | 71 | 83 | |
| crossing a route clears no suspect | 65 | 81 | |
| a known street is no detour | 55 | 75 | |
| an unknown street is one, at every place | 25 | 26 | 4% of the generator's trips flagged |
| only at places on the way of others | 24 | 20 | 6% flagged in Andorra |
| not if one route holds the whole view to 200 m; only once the guide is lost | 24 | 24 | 0.2% in Andorra |
| at a second look, so that closures can excuse it; 12 routes; the known street must lead to the destination | 29 | 29 | 0.08% in Andorra |
| a known street needs three trips, not one (chosen) | 27 | 35 | |

The best Chicago figures were thus given up. A route is one real trip, and one that reported every 30 s
cuts a hairpin by far more than 65 m. Without the destination clause, a truck bound for the wrong
customer went unreported: declared detours in time fell from 94% to 88% in Andorra. And with one trip,
one detour made a street normal. The planted detours are straight lines across blocks, which suits a
rule about streets. It suits iBOAT's finest grid too, which misses none.

**Fast trips.** A bus's spread is mostly waiting, which has no mirror on the quick side. Using three
quarters of the spread there, with a floor in place of the margin, took fast trips found from 37% to
52%, with no more trips flagged. An alert at 30 s gained, not 45 s, found 56%, but tripled the flagged
trips among noisy trackers.

The held-out part, scored once with a new planting seed under the old rules and the new:

| sampling | found, undeclared | fast trips | flagged | errors, declared | iBOAT |
|---|---|---|---|---|---|
| as recorded | 70% to 75% | 48% to 61% | 6.0% to 5.2% | 24 to 14 | 32 |
| 30 s | 65% to 71% | 43% to 56% | 5.6% to 4.9% | 30 to 15 | 27 |

That is under half of iBOAT's errors as recorded, and two errors short of it at 30 s.
