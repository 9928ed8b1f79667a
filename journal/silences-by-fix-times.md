# Silences by fix times

Five faults of the watch for silences, and one of the first day. Tests are in `triage/tests/guard/silences.rs`.

## A tracker's delay decided whether a gap was a silence

The watch saw fixes from after the slice's end, so a prompt tracker was back before its gap fell due
([N211](bugs/N211-lateness-decides-a-silence.md)). It now judges only earlier fixes, as the guard does. An
[earlier try](experiments/N211-judge-only-earlier-fixes.patch) at that ended every silence five slices late, and saved every vehicle in each checkpoint.
Both go if later fixes still serve to end a silence and to drop a row. A gap that is already over starts and ends in one slice.

With one limit for all, honest slow trackers began to raise it. The corpus showed that at once:

| longest gap that is no silence | the corpus | a tracker of 90 s |
|---|---|---|
| 65 s | not run | would raise at every fix |
| 65 s, or two steps if longer | a false alert for a tunnel of 40 s at a fix every 30 s | right |
| 65 s, plus twice what a step exceeds 10 s by | none of 128 false; recall unchanged | right |

A tunnel leaves a gap up to two steps longer than itself, so the last rule passes one of 45 s for any tracker.

**The price.** A jammed tracker of 30 s is raised 40 s later. A prompt tracker of 10 s now raises a closed alert for a tunnel of about 50 to 100 s, as a late one always did.
The only other way to one answer is to raise every jamming 45 s later.

## An outage flooded the board

The rule counted those that were already due. Staggered trackers fall due over several slices, so the first were always too few.
And those that were held counted in each later slice, so a lone truck that was jammed meanwhile was held too.

A tracker stopped between its last fix and the one that it then missed. `outage.rs` compares those spans, within half of `gap_ms_max`.

- Parked vehicles count, since a carrier loses them too. Those without a steady rate count for neither side.
- A slow tracker whose next fix is not due is undecided. If the answer turns on those, the silence waits for the next slice.
- Vehicles are held as soon as they falter. After a short outage the fast trackers are back before the slow ones fall due, and those would seem a minority.
- A truck whose 20 nearest all report is not held. If half are cut off at random, that releases one in a million.

One that is jammed within half a minute of an outage, and among its victims, has sent what they have. It waits with them.

## A short outage

The rule compared those that were silent *in one slice*. After an outage of a minute the fast trackers are back before the slow ones are missed,
so no slice saw a majority ([N582](bugs/N582-short-outage-of-mixed-trackers-raises-silences.md)). And a slow victim whose last fix came a few seconds after a fast
one's counted as having gone on, though a carrier does not lose all its trackers in one instant.

The test cuts 90 of 150 trucks off within 20 s, for 50 to 110 s, with six mixes of trackers from 5 to 90 s.

| rule | outages that raised a silence |
|---|---|
| before | 56 of 100, up to 41 silences each |
| a tracker that is back counts by the gap in its latest fixes; with over 20 stopped, a fix within half a minute of the start decides nothing | 5 of 100, all with trackers of 90 s |
| and that gap is kept for 220 s, in a table of its own | 0 of 300 |

The second row's rule at first made a lone truck in another region wait two slices, for its slow neighbours. So one with no stopped neighbour is still counted
the old way. Of 300 lone trucks, all 150 in another region then came in the same slice as before. Two of the 150 among the victims came one and two slices later: each was
jammed 61 s after the outage began.

Not built: comparing only trackers of a like rate. It decides sooner, but takes 21 jammed trucks among a thousand slow ones for an outage.

## Setting off

Two fixes at one place and a last one elsewhere are a start, or a wild fix ([W11](bugs/W11-cut-off-after-setting-off.md)). That is now raised, with
its doubt among the reasons, and without the points for a silence. It does not stand in for `dark`, which would have ranked 70 points higher.
The last leg's speed was not enough: a tracker of 30 s that drove for five of them averages 8 km/h. So it is enough to leave the place of the fixes before.

## Refusals

Triage knew only that some rows were refused ([W12](bugs/W12-refused-trucks-are-silent.md)). While that is so, it now asks every gateway about its vehicles.
A gateway notes refusals only for those of the last question. A table of all refused IDs, or a filter, would be overrun by just the floods that cause refusals.
The first question comes within a minute of the first refusal, and so before any silence is due. The answer joins the vehicles that the ledger of inputs already lists, so `verify` sees it.
The limit of five minutes stays: a truck that convoy has not heard for so long needs a dispatcher, whoever is at fault.

## A plan alone

Only watched vehicles raised `silent`. All guarded ones now do. Such a silence stands in for `dark`, which had a breach's 40 points where the silence had 20. So it gets those too.

## The first day

It began with triage's first slice. One row from two days before, or a cluster that waited a day for its feed, spent it with nothing learned.
On 115 minutes of Warsaw's buses, such a row raised the gatherings from 12 to 54. They now stay 12.
It now begins with the first group that stands, since only those teach places. Counting only the time with such groups would also
cover a pilot before the real fleet. But a small fleet's first day would then last for months, and that day excuses groups whose members come and go.
