# F14: an interrupted export through a symbolic link destroys the last one

State: fixed

**Found by** an independent tester (a model), on clients, with the script `clients/export-through-a-link.py`.

**How it showed.** `latest.csv` was a link to a whole export. The next export was interrupted, and left a third of the rows, ending neatly at a line end.

**Cause.** Whatever was not itself a plain file counted as a stream, and was written in place. That rule was there for `/dev/stdout`, which is a link too.

**Fix.** Links are followed one at a time, and the file at their end is replaced by a rename in its own folder. A link in `/proc` names an open file and not a place, so it stays a stream.
`canonicalize` alone would not do: it fails on a link whose file is yet to be made, and it turns `/dev/stdout` into the file that the shell has open.

Writing in place had kept the old file's permissions, and a rename would have widened them. So the new file now takes them over, also without a link.

**Test.** `a_file_behind_a_link_is_replaced_only_by_a_whole_export`, in `cli/tests/processes/export.rs`.

**Cost.** The folder of the linked file must be writable.
