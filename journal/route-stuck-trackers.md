# Stuck coordinates and real halts

**Problem.** A tracker that repeated one position for 4 min raised a halt. Ignoring every exact repeat
would lose real halts, since a tracker that filters out drift repeats its position whenever it stands.

## What can tell them apart

| evidence | verdict |
|---|---|
| the leap when it comes unstuck | certain, but later than the alert |
| reported speed | optional in a feed, and a shard does not keep it in its views |
| a dead stop from speed | a crash looks the same. Used for a tracker that pins or was never seen parked: see below |
| whether it repeated itself while parked | chosen. A segment's two ends show it, so it costs two flag bits and no look at the fixes |

## The halt was one fault of several

The generator now freezes trackers at any point of a trip. With 30% of trips affected, the share of them
that was flagged went as follows.

| step | flagged |
|---|---|
| repeats from a jittery tracker count as silence | 2.4% |
| no position is believed while a stuck fix is still in the view, and a departure by a leap is not scored | 0.7% |
| a stuck trip is not learned; a tracker is judged by most of its parked looks; a stuck vehicle is not forgotten | 0.25% |

The last figure is also that of all normal trips in that run.

- Positions drawn between the last stuck fix and the first live one showed minutes passing with no
  progress, and raised `slow`.
- Trips that ended in a freeze were learned, and their ends became usual stops. Found halts fell from
  112 to 96 of 115. Dropping those trails gave 110.
- One parked look whose ends agreed by chance marked a tracker as pinning.
- A vehicle forgotten after five stuck minutes came back as a new departure from whatever place was near.

On fresh seeds, none of 1,060 stuck trips was flagged, and 456 of 460 halts were found, as before. Other
settings flag up to 0.7% of stuck trips.

## A tracker that pins and also sticks

At first it always raised a halt. The Warsaw buses gave real evidence, since many of their trackers pin,
and they report about every 12 s. [`dead-stop.py`](experiments/dead-stop.py) takes a run of repeats for
stuck if it ends in a leap, and tries every fix at over 5 m/s as the place of a freeze.

| a dead stop is stuck if its last leg is | freezes at speed caught | real stops of 2 min lost, of 102 | of 30 s, of 976 |
|---|---|---|---|
| of any length | 93% | 3 | 81 |
| at most 20 s (chosen) | 80% | 3 | 65 |
| at most 20 s, after a minute at over 5 m/s | 38% | 1 | 24 |

Only two runs of 2 min ended in a leap, and the chosen rule caught one. So the second column rests on
simulated freezes. The generator has no pinning trackers, and its trucks do not brake, so only stories test the rule.

Two cases cannot be told apart before the leap. A tracker that sticks while its vehicle stands or
creeps sends the very bytes of one that pins. And a truck brakes in a few seconds, which a leg of 30 s
hides. Both still raise a halt. That is the safe error: a false halt costs a phone call, and a missed one
may be a hijacking. Reported speed might settle some, but a stuck tracker may repeat or zero that too,
none of our real data has it, and every shard would have to hold it for every fix.
