# F141: an export through a link changes the file's group

State: fixed

**Found by** an independent tester (a model), on the fixes to the clients, with the script `client-fixes/export-changes-the-group.py`.

**How it showed.** A file of mode 0640 had the exporter's group after `export -o`. Its readers were shut out, and others let in. 0.4.0 wrote through a link in place, and kept the group.

**Cause.** The fix of F14 replaces the file, and copied only its mode.

**Fix.** The new file takes the group and the owner too, before anything is written. If the group cannot be set, the new group and everybody else get only the rights that both had.

**Test.** `a_new_file_is_for_the_readers_of_the_earlier_one`, in `cli/src/whole_file.rs`. It can show the bug only as root, and does not cover a group that cannot be set.

**Cost.** Only root keeps another's ownership, and only root or a member keeps the group. Access control lists are not copied.
