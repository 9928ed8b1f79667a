# F4: a former leader's late upload of a damaged file replaces the checked object

State: fixed

**Found by** an independent tester (a model), on history, with the script `history/late_upload_overwrites_object.py`.

**How it showed.** A file was damaged on the leader alone, and the leader was paused during its upload. Its successor uploaded and listed the good
file. The first request then landed on top of it, the good copies left the disks, and exports broke off for good.

**Cause.** The check came after the write: the file was sent unread, and only the read-back compared the checksum.

**Fix.** The bytes that are sent are summed first. A small file is checked before its `PUT`, and a large one before its parts are joined. An object's name holds
its checksum, so every write to a name now has the same bytes, and their order no longer matters. A file that fails is repaired from a peer first.

Fencing the upload by the term, or a conditional `PUT`, lost: a request that is already under way cannot be recalled, and not every store has conditions.

**Test.** `a_damaged_file_never_becomes_an_object`, in `node/tests/simulation/compaction/lost.rs`.

**Cost.** One more XXH3 pass over each uploaded file.
