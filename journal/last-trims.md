# The last trims

**The goal was missed.** A point cost [1,660 ns](where-the-time-goes.md#after-the-second-pass), and about 250 had to go for half of 0.6.1's cost.
Four local changes save about 20 ns, or 1%, by their kernels' benchmarks. No cluster was timed with them alone, since that cannot show 1%.

## The profile

It is 10 s of three nodes at 12M vehicles, in an incremental build of `dd199e02`, beside busy compilers. A twentieth of the samples are from a small cluster that ran too.

| share of the samples | | where they fell |
|---|---|---|
| `memmove` | 8.7% | Spread. The largest callers are putting a packed file in order, and adding the stragglers to a shard's segments, at about 1% each |
| the merge of pages | 6.4% | half on the repack, mostly its loads |
| segments | 5.0% | flat |
| triage's counts | 3.8% | the table of bits, and the search of each track |
| packing an entry | 3.7% | two thirds on three loads: the record, the index and the bit of an active slot |
| sorting arrivals, and receipts | 2.5% | scattered stores, and the numbers of `received` times |
| gathering the archive's rows | 2.4% | the first load of a track, and scattered stores |
| packing its tracks | 2.0% | flat |

Callers are guessed from the thread's sample before. No loop has more than a few per cent, and most of the hottest instructions are loads that were already prefetched.

## How the changes were measured

    MIMALLOC_PURGE_DELAY=-1 perf record -e cpu-clock -F 5000 target/release/examples/archive 400000 SEED

The load average was 60 to 95 on 32 cores, and the processor's counters were not available. One program's rounds differed by a factor of two, which hid every gain.
What worked was to run **the old and the new program at once on one core**, and to add up the samples of each step's functions. That leaves out the kernel's clearing of pages.
Decoding, which did not change, was the yardstick. It differed by 5% at most within a pair.

| ns a fix and copy, old → new, seeds 11; 12; 13 | plain | rich, with 300,000 vehicles | for a point |
|---|---|---|---|
| Only the receipts' indexes are sorted, and their places are unpacked once | 16.5; 15.2; 17.3 → 14.2; 14.1; 15.0 | 30.0; 24.4; 36.8 → 22.5; 22.6; 33.7 | 6 ns |
| A track is packed where it stays, and a row of up to 56 bits in one step | 10.7; 11.2; 11.6 → 10.1; 9.7; 10.9 | 24.1; 21.6; 24.8 → 24.0; 19.8; 24.6 | 3 ns |
| Ordering prefetches whole tracks, 16 at a time, and compares IDs as words | 7.6; 6.5; 7.4 → 5.3; 5.1; 5.8 | 11.8; 12.6; 12.0 → 10.2; 11.7; **16.6** | 5 ns |

The three were in one build, and each is in functions of its own. The one worse figure is not explained.
The files had the same hashes in all six pairs. So had 3,000 files of random tracks, with steps of every width, rows out of order, alarms, vehicles that come twice and IDs with zeros.

**Triage's counts** now find the nearest fixes of a whole page with vectors, and then look up their squares. Both versions ran in turn in one program, with 500,000 vehicles and 1,500 places, and gave the same evidence.
In nine pairs a vehicle took 58.6 to 68.3 ns before, and 50.9 to 60.3 after. The means are 63 and 57, which is about 5 ns a point. The new one always ran second.

## What failed

| idea | result |
|---|---|
| While an entry is packed, prefetch each record again: 8 rows ahead, or 16 at a time. Or load a run's records in a loop of their own | 49.8, 51.8 and 54.4 ns a row, against 51.5 |
| Prefetch a leader's heads in runs of 8, 16 or 32, and not one for each row | 38.6, 39.8 and 37.5 ns a row, against 37.5 |
| Prefetch the targets of a block's receipts before scattering them | gathering took 19.2 ns a fix, against 18.4 |
| Choose the packing of tracks at run time, for the newer shifts and counts of bits | gathering and packing took 34.7 ns a fix, against 32.4. Those are medians of 18 noisy rounds |
| A stable sort for receipts that came out of order, since they are nearly sorted | twice the instructions |

So a load that stalls in spite of a prefetch did not lack a better prefetch. We infer that the busy machine's memory was the limit: a plain pass over the tracks read only about 4 GB/s.

## Build settings

The image and `scripts/release` already use the profile `dist`, with fat LTO, which [saves 5 to 9%](write-path.md). That is several times what these trims do.
`cargo install` gets it with `--profile dist`. It is not the default, since every test binary would then be linked for minutes. It was not measured again, and 0.6.1 had it too, so it brings the goal no nearer.

We did not try a newer `target-cpu`, which would stop older processors, or profile-guided builds, which would be tuned to the generator.

## What is left

Local trims will not find the other 230 ns. These were seen and not tried, and their gains are estimates:

| | ns a point | why not yet |
|---|---|---|
| [The archive's blocks in slot order](the-young-archive.md), or one copy that encodes for all | 100 | a new format or protocol |
| A [third copy without tracks](merging-in-place.md#what-is-left) | 60 | a failover pays for it |
| Both judgements' segments in one pass | 25 | 12 bytes a vehicle at the peak |
| Adding the stragglers without copying a shard's segments | 15 | the routes read those as one slice, while clustering still uses them |
| Finding rival fixes in the pass that deals a batch | 10 | the two lie in different crates |
| A radix sort of a packed file's IDs | 5 | much code for little |
| Walking the groups beside the stands that are due, with no search for each | 4 | no benchmark shows it |

The archive's encoding now takes 30 ns a fix and copy in the benchmark, without page faults. Its floor is about 12.
