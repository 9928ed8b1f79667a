# Making a slice cheaper under the rule with means

**The problem.** [The rule for slow trackers](slow-trackers.md#cost) made a slice about a tenth dearer than in 0.5.0. The aims were no more than 0.5.0, and `scan` at 2.3 million points/s on one thread, or twice 0.5.0's.

**The result.** Local changes took 3 to 4% off a slice, which is still 3 to 8% above 0.5.0's. With them alone, `scan` is about as fast as 0.5.0's. **Both aims are missed.** The output kept its bytes.

## Measuring on a busy machine

The machine's load was 60 to 300 on 32 virtual EPYC cores. On separate cores, one program's time varied by a fifth, which at first showed us gains that were not there.
Two programs *sharing one core* meet the same noise, and their unchanged stages mostly agree within 3%. A function's profile samples agree within about 2%, with an unchanged function as a control.
Sharing also halves each one's cache. Our builds were incremental, and 0.5.0's binary was built separately.

## Where the time went

Shares of `scan --threads 1` on 600,000 vehicles of the `peak` preset, before the changes:

| part | share | bound by |
|---|---|---|
| picking each segment's 24 fixes | 11.1% | branches on a track's length, and memory |
| the sweep for neighbours | 7.3% | about two thirds vector tests, and the rest gathering a row |
| scattering, packing and unpacking | about 5% | memory |
| the segments' arithmetic | 3.6% | vector units: 1,039 instructions for 8 segments |
| chaining | 6.4% | passes over all slots |
| looking for tied rows | 2.1% | a hash table |
| reading, storing and routes | 54% | |

## Each change by itself

Each is one pair of runs on a shared core, unless it says otherwise.

| change | gain | kept |
|---|---|---|
| Write the picking as vectors. The loop that we had believed to be one was merged into 24 scalar loads | 14% of picking | yes |
| Count a track's fixes in runs of 8, and fill up the last | 6% of picking | yes |
| Fetch 2 KB ahead while counting, since only four lines of a long track were fetched | 4% of picking | yes |
| Fetch both lines of a 36-byte segment before a row is gathered | 5% of the sweep | yes |
| A cheaper hash, and plain loops, for tied rows | 20 to 29% of ordering, in three pairs | yes |
| A row's reaches and extent with one vector a segment | none measurable | yes |
| Scatter a group of shards without joining their segments | none measurable | yes |
| Fetch ahead when scattering and marking | none measurable | yes |
| Sift candidates by their starts alone | 3% of clustering **lost** | no |
| Sift 16 candidates at a time, not 64; fetch 20 tracks ahead, not 8; 40 lanes, not 32 | none measurable, each | no |
| [Find owners by trying every cut on a run](experiments/owners-by-every-cut.patch) | none measurable | no |
| Pack blocks with AVX-512, and sort on a compact copy of the means | under 2% of a slice, and the controls moved as much | no |

We had expected 3% of a slice from not joining the segments, since the copy and its divisions had that share of the profile. The copy was probably just the first to wait for that memory.

## Against 0.5.0

Seconds in detection's stages for 600 s of 200,000 vehicles, with the jam and the crowd, without routes. The three programs shared one core, so each time is about tripled. Three runs.

| stage | 0.5.0 | before | after |
|---|---|---|---|
| segments | 3.1, 3.1, 3.6 | 4.1, 4.2, 4.6 | 3.6, 3.7, 4.3 |
| clusters | 6.1, 6.0, 7.7 | 7.1, 6.9, 8.5 | 7.2, 7.1, 8.6 |
| second judgement | 9.2, 9.1, 11.2 | 10.3, 9.9, 12.1 | 9.6, 9.3, 11.3 |
| chaining | 4.9, 4.9, 5.7 | 4.5, 4.4, 5.0 | 4.6, 4.5, 5.0 |
| all | 23.3, 23.2, 28.1 | 26.0, 25.3, 30.2 | 25.1, 24.5, 29.1 |

So at this size, where a cell fits the cache, the changes to clustering gain nothing. The jam and the crowd were not timed apart. On separate cores, the whole `scan` of 600,000 vehicles with routes
took 28.9, 24.5 and 23.4 s, against 31.3, 27.6 and 24.7 before, and 24.4, 24.7 and 25.1 for 0.5.0.

## The floor, and what is left

These are estimates from instruction counts, at 3.25 GHz. One judgement of one vehicle needs about 60 cycles of arithmetic, 80 to pick, 30 to pack and unpack, 20 to sort and 70 to sweep: 80 ns.
Two judgements and 30 ns of chaining make 190 ns a vehicle, or 150 a point. On a quiet machine 0.5.0 took about 340 a point, of 860 in all. Doubling `scan` needs 435 in all, so even free detection would not do it alone.

Tuning will not close the gap to that floor, which is spread over many passes through memory. The second judgement is two fifths of a slice, and [the rule cannot do without it](slow-trackers.md#the-third-study-slack-where-fixes-are-missing).
But by default both judgements at a close take their means at the same instants. If they also had one view, a vehicle would have one mean and two pairs of ends. Then one pass over the tracks, one scatter and one sort would serve both,
for perhaps a quarter of a slice. That changes the rule and a slice's stages, and is the next thing to try.
