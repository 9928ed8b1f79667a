# Fixes in the log, and on followers

**Problem.** With IDs of real length, a fix took 32 bytes in the log, on each of three disks and twice on the network.
Every copy looked its ID up and stored it at a random place. That was 17% of a profile at 2M vehicles, or 760 ns a point.

A fix costs a copy three dependent cache misses: the index, the record and the shelf. At 16 to 20 ns for a prefetched
line, that is a floor of about 60 ns a copy. Its content, without a model of its track, is a slot of 18 bits, a time of 17 and two
coordinates of 26, which is 11 bytes.

## Slots in place of IDs

The leader replaces each ID by its slot, and packs the columns in the blocks that segments already use. It only compresses.
Every copy still judges every fix after the commit, so a deposed leader has nothing to undo.

The leader packs against the state that it has applied, and other entries may come before its own. So it uses only the slots of vehicles
with a fix that will outlive half a minute of seals. If more seals come between, those fixes get `retry` on every copy.
If the state is locked, the batch goes in the old form, since waiting could put it behind a seal.

| other option | why not |
|---|---|
| Judge on the leader, and log only what is saved | Its state would hold entries that may never commit. Not built. |
| A position as a difference from the vehicle's last | The last fix may still be in flight. A closed fix cannot change, but is 50 s old: we estimate 2 bytes saved, for one more cache miss. Not built. |
| Sort each entry by slot | An estimated 0.9 bytes saved, for a sort on the leader. Not built. |

## A backlog on followers

A copy whose verdicts nobody awaits keeps entries as they are, and stores about three seconds' worth at once, in slot order, on a compute thread.
A seal, an outcome or a reader empties the backlog first. From the moment that a copy works on a slice's segments, it stores fixes as they come.

## The log's files

The log writes over its dead segments, caches 16 MiB in place of 64, and indexes a group's entries by position.

## What they gained

These are three local nodes under `convoy bench --preset peak --cores 2`, without TLS, on a shared machine at a load of 120 to 380.
Each row is one run, at a different time, so differences under a fifth say little.

| | applying fixes, ns a point | log, bytes a fix | cores | MiB a node |
|---|---|---|---|---|
| before | 760 | over 32 | 1.11 | 1,344 |
| packed entries and the backlog | 640 | 13, with outcomes | 0.98 | 1,373 |
| and the log's files | | 13 | 0.82; 0.95 | 1,313; 1,323 |

A quiet 32-core machine ran `55b5501` and `3cb8cce` in turn, three times, with `--clock-speed 3`. The later commit ran beside two other clusters, and the earlier alone.

| | points/s a core | MiB a node | median close to alert, ms |
|---|---|---|---|
| before | 300,000; 307,000; 301,000 | 1,393 to 1,442 | 109; 104; 102 |
| after | 301,000; 329,000; 353,000 | 1,340 to 1,408 | 127; 124; 115 |

We had expected applying to fall by half. A follower did fall from about 250 ns to 140, but the leader pays about 300, since it still misses
the cache three times. Alerts came 13 to 20 ms later. We do not know whether the neighbouring clusters or the backlog caused that.

## What is left

A node writes 39 bytes a fix by `/proc/PID/io`: 13 of log, 7.4 of archive and 8.6 of checkpoints. We take most of the other 10 to be the
partial pages of each fsync. Checkpoints shrink 2.1 times under `zstd -1`, which would cost more CPU time than the bytes are worth.
Reaching 20 needs checkpoints that are rarer than archive files, and fewer fsyncs.

A sampled heap gave these bytes a vehicle at a close, on one node, before slices were judged again: fixes 142, the archive's open and
waiting rows 89, trips 80, records and index 82, labels 33, alerts on their way 50, segments and looks 35, and the log 13.
That is about 530, and 690 were resident. Three copies that can each take over at once cannot fit in 800.
A third copy that keeps only the log would give about 1,100 live, and was not built.
