# S9: erased fixes stayed in the write-ahead log with no bound in time

State: fixed

**Found by** the review of 0.6.0 (a model), by reading.

**How it showed.** They stayed until the node had logged about 200 MB more, which takes a small fleet months. The first of two spare files could stay for longer still.

**Cause.** A segment ended only when it was full, and a dead one was kept to be written over.

**Fix** (`replica/src/wal/writer.rs`). Every 20 minutes the log deletes its spares and begins a segment in a new file. No earlier file is used again.
The next such sweep copies forward what lives in them, and the third deletes them. So the log need not know of erasures, and expired fixes go too.

**Tests.** `dead_entries_leave_the_disk_within_an_hour_however_little_is_written` and `a_power_cut_in_a_sweep_loses_nothing_synced`.
The first was seen to fail without sweeps. The second guards the sweep itself, and passes either way.

**Cost.** A busy node writes a few segments into new files every 20 minutes, which makes their fsyncs slower. That was not measured.
Status stops saying `erasing` before the log is clean. A restart begins the count anew.
