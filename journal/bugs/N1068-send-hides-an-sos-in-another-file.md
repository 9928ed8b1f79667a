# N1068: `send` hid a new SOS in another file that began alike

State: fixed. Found by an independent tester (a model), on a cluster.

**How it showed.** Two snapshots of a fleet shared their first 4 KiB, as Parquet files do. Each had an SOS of one truck without a time. The second paged nobody.

**Cause.** The delivery ID was the first 4 KiB and the alarm's number among the file's alarms.

**Fix.** It also rests on a running hash of the vehicle, time and place of every row up to the alarm (`formats/src/file/numbering.rs`). The row's number alone would not do, since a sorted snapshot has each truck in the same row.

**Cost.** Two short hashes for each row that `send` reads from a file; no time was measured. A file that an earlier `send` has sent gets new IDs once.
Files that are the same in their first 4 KiB and in all rows up to the alarm still pass for one that has grown.

**Test.** `an_alarm_keeps_its_id_when_its_file_grows_*` in `formats/tests/formats/alarms.rs`.
