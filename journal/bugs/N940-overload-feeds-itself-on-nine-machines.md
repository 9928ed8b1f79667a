# N940: nine machines with 24M vehicles did not recover from one heavy slice

State: open. It was seen in one run, of `6129f7f0`.

**Found by** the developers (models), in [the run on nine machines](../nine-machines.md#what-stops-24m).

**How it showed.** Nine machines of two cores took 3M points/s, with alerts in under a second. One slice of 399,565 events then took 5.7 s. From then on the cluster saved under half of the load, and alerts came 14 s after their close, with no fault.
After a zone's death they came after two minutes. The cluster admits 3 million vehicles a core, and this was 1.3 million, so it breaks `AlertTime`. No loss of a saved fix was seen, but the run's export and events were not checked.

**Cause.** Not traced. Later slices had 110,000 to 230,000 events, where 12M vehicles have about 50,000, and their `recall` and `resume` took up to 4 s together.
We infer a loop: refused fixes leave gaps in tracks, gaps change groups, changed groups make slices dearer, and dear slices make ingest refuse more.
The cluster had 18 shards, and so no event partitions. A tunnel took a third of the CPU, and one machine's host stole much of its time, which is the [known fault](../../docs/guarantees.md#known-fault) of cores that are not the node's own.

**To see it.** `scripts/bench-zones.py backlog` with `--vehicles 24000000 --seed 61`, on nine such machines. No test on one machine shows it.
