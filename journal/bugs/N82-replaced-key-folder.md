# N82: after the key folder is replaced, revoked tokens go on working

State: fixed

**Found by** an independent tester (a model), on release 0.6.0 with keys.

**How it showed.** After `mv keys keys.old; mv keys.new keys`, a revoked token still exported positions 15 s later. So did one
that was revoked afterwards, file by file. 2 of 2 runs.

**Cause.** inotify follows an inode, so the node watched the old folder.

**Fix.** The node reads its four to six small files each second, and reloads once they have changed and then stood still for a
second. inotify is gone. Watching the parent too would only have moved the hole up one level, and misses links and network file
systems.

**Test.** `cli/tests/processes/keys.rs`: `a_key_folder_that_is_replaced_as_a_whole_is_read_each_time`, seen to fail.

**Cost.** A change holds after 1 to 2 s, where it took 1 s. It works beyond Linux too.
