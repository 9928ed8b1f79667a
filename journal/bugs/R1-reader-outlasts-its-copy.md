# R1: a node stops after a copy has moved away from it and back

State: fixed

**Found by** the simulation that rewrites history, at seeds 6038 and 8002.

**How it showed.** The node stopped with "cannot write to disk". No data was lost.

**Cause.** The copy had come back into a new folder, while a reader still held the old one. The reader found its file in the new
copy's list, missed it in the old folder, and repaired it into that folder, which was gone. Any failed write is fatal.

**Fix.** A discarded copy lists no files, and a repair that loses its folder meanwhile only returns the bytes. It went in with
[F85](F85-read-error-is-no-loss.md).

**Test.** `replica/tests/cluster/members.rs`: `a_reader_of_a_discarded_copy_does_not_stop_the_node_when_the_group_returns`.

**Cost.** None.
