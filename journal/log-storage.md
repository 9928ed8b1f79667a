# The log on disk

## The problem

A node takes about 1,200 entries a second for 13 groups, and each must be fsynced before it counts.
The log has to stay small on an 8 GiB disk. After a crash it has to tell a torn tail, which is
harmless, from damage, which must cost the node its identity. And it has to run in the simulation.

## Our own, or `raft-engine`

Four entries of 8 kB and one fsync a batch, 3,000 batches, twice, on a busy ext4 disk:

| | CPU a batch | time a batch |
|---|---|---|
| `raft-engine` 0.4.2, compression off | 307, 297 µs | 2.8, 2.7 ms |
| a bare append and `fdatasync`, as ours does (no checksum or index) | 237, 240 µs | 2.3, 2.6 ms |

The fsync dominates both, so speed did not decide. `raft-engine` added 86 crates to a lock file with
its default features, and its calls block, so a simulated disk could not be slow under a paused
clock. Ours is about 700 lines over the same `Disk` trait as everything else.

Writing segments full of zeros in advance gave 308 and 475 µs an entry, against 469 and 434 without.
That is within the noise, so it was left out.

## Torn or damaged

A frame is begun only after the one before it is synced, so only the last can be torn. A bad frame
with a valid header anywhere after it is damage. That leaves damage to the last frame looking like a
tear, and on a one-copy cluster that would silently drop acknowledged fixes. So each sync is followed
by an unsynced 32-byte marker, which the next frame overwrites. A test flips a bit in every synced
byte in turn and gets "damaged" each time. Another cuts the power at random steps 2,000 times and
never does. If the marker itself is lost to a power cut, damage to that one frame still looks like a
tear, and [recovery](restart-recovery.md) treats it as a rollback.

A damaged folder is renamed whole, not cleaned up. Were its archive files left in place, the new
node's first checkpoint would delete them as strays, and on one copy they are the only ones. A
snapshot takes back those whose checksums match.

## Size

The first version cut a log at the checkpoint before the newest, so that a follower briefly away
would need no snapshot. At full load that made 1.4 GB. The cut now comes 15 s after each checkpoint,
or up to four checkpoints later while a peer is fetching a snapshot.

Segments are deleted oldest first, so a quiet group could pin them all. Once the log exceeds 1.75
times its live bytes plus two segments, the oldest live entries are copied forward. Deleting a 64 MiB
segment took 15 to 32 ms, so its last handle is closed on another thread.

The commit index is not stored. With it, `openraft` replays the backlog before it answers any call.
Without it, a restarted follower counts towards the majority at once and applies in the background.
The cost is that a node with no leader shows only its last checkpoint.

## Snapshots are pulled

The leader sends a manifest, and the follower fetches what it lacks, by the same code that repairs a
damaged file. Files come first and can take hours. If the log has been cut past that checkpoint
meanwhile, the leader offers a newer one and only the difference is left, so the rounds shrink.

A file that no voter has is logged and fails when read, but it blocks nothing. Otherwise one bad
sector on a one-copy cluster would keep it from ever growing to three.

## After a failed fsync

We assumed that syncing the last segment again at the start made it safe. Linux marks a page clean
when its write fails, so the second sync succeeds and writes nothing. The restarted node read the
frame from the cache, and the next reboot found a hole in the middle of the log. On a real thin-provisioned
disk this showed in one run of seven. The simulated disk now shows it whenever a sync fails.

| option | fault |
|---|---|
| drop the file from the cache, and read it again | the kernel may decline, and says nothing |
| write the frame again in place | depends on what the file system has recorded about those blocks |
| drop a last frame that has no marker | a power cut can take the marker of an acknowledged frame |
| **copy the segment if its last frame has no marker** | up to 64 MiB more to write, after a crash only |

The options were weighed by argument. Every other file is written as a draft and renamed only after
its sync, so a failure leaves nothing to trust. But the identity's new name could be read before it
was durable, so reading it now syncs its folder.
