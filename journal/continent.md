# A continent's traffic

## The problem

The generator's region grew with the fleet at one density, so every cell owner and every band of a plan had about the same work. Real fleets crowd into a few regions.

## The map

`--preset continent` keeps the lattice and its cities, on 79 by 60 tiles. A smooth random field, with knots 500 km apart, multiplies the weight of each tile's city and of its countryside
by 1 to 400. The largest city lies on the field's peak. The busiest tenth of the map holds over 40% of the fleet. A file of the `peak` preset kept its bytes.

At 24M vehicles the generator takes 7.3 GiB. A point costs 0.8 µs with its CSV, which is 2.3 cores. That is the difference of one run of 24 s and one of 4 s, into `/dev/null` on a busy machine.

## What counts as a timely fix

After an outage of 40 s, a backlog that arrives newest first within 10 s has fixes that are up to 50 s old. So some are sent within milliseconds of their close, and no cluster could save them all.
`scripts/bench-capacity.py` counts those that had over a second to spare, as do all of a tracker that is 44 s late. `bench` reports both counts.

The script starts the outage on a slice's edge. A close then falls in the middle of the backlog, and the coordinator is killed just before it.
