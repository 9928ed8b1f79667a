# N1046: ten plans take the coordinator far past its memory, with next to no traffic

State: fixed. Found by an independent tester (a model). [N1047](N1047-a-million-guarded-vehicles-that-report.md) is what remains.

**Steps.** Ten plans are each for a tag of 100,000 vehicles, of which 2,000 report. Nodes of 1,536 MiB reached 3,171, and triage finished no slice.

**Cause.** Each guarded vehicle had a row of about 850 bytes, heard or not. The rows lay in the half-empty nodes of a B-tree, and a slice's changes and its save each copied them. Every ID was also copied about twenty times on its way to the shards.

**Fix.** A vehicle gets its row with its first fix. Rows are shared with the save. The shards are asked about 131,072 vehicles at a time.

That mended the memory, but triage still fell behind on a busy machine. A profile had three quarters of its time in looking up each vehicle's tags. So a vehicle's orders are now looked up only once it has been heard.
In the tester's script the peak is now 924 MiB, and the theft is raised after 60 s.

**Cost.** Triage that is far behind reads the archive once for each such part.

**Tests.** `guarded_vehicles_that_never_report_are_not_remembered` and `a_question_in_parts_has_the_same_answer` in `triage/tests/guard/costs.rs`.
