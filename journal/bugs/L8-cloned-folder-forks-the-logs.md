# L8: a node on a cloned folder forks the logs

State: fixed, but for the cases under "What is left"

**Found by** the author of changes of address, as a risk. An independent tester (a model) showed the loss, with the script
`suspects/cloned-folder-loses-saved-fixes.py`.

**How it showed.** Node 0 was cut off, and a copy of its folder started elsewhere. The network then split with a twin on each side. Both
sides answered `saved`, and every export lacked half of those fixes.

**Cause.** Silence at the old address counted as proof of a move, and Raft took an ID from any process. Recovery assumed that a
replica's earlier life had ended.

**Fix.** `replica/src/incarnations.rs`. Each start of a replica takes a number above all that it hears of, as a ballot does in Paxos. Peers
store it before they answer its survey, and ignore lower ones from then on. Each way in which a recovery can end has by then informed a
member of every majority, so no rule of recovery became stricter. Messages carry the known numbers whenever two replicas' digests of them differ.
A replica that gets a message with a later number for itself recovers anew. So a twin that ran for a moment does not silence the original for good.

**Tests.** `replica/tests/cluster/twins.rs` has three stories, and 60 seeds of random splits with three and five voters. Without the fix the random test fails, and so do the two stories in which both sides try to commit.
The fault runner's `cloned-folder` is the tester's story under load. In the tester's script, the original's side saves 0 of 200 fixes, the clone's 200, and none is lost.

`the_longest_log_wins_from_behind_a_spent_term` let two disks fail after exactly four operations, which the new writes used up. It tries every count up to 40
instead, demands a whole log after each, and fails unless some count brings its situation about.

**Fault scenarios.** 22 of 26 passed, with a debug build, three at a time, on four cores that compilers shared. `power-loss-all` fell behind for good while loopback round trips
took 60 ms and more. Run side by side later, the builds before and after both passed it, with stalls of 3.7 and 5.3 s (one run). `zone-lost-30`, `five-copies-30` and
`one-stays-off-30` failed with nodes taking each other for dead. The build before failed `zone-lost-30` there too, so those cores cannot judge 30 nodes.

**Cost.** About 10 bytes in each message. A recovery waits for one write of each peer's identity file, which all groups share. The replicas' calls are at version 5.

**What was ruled out, by reasoning.**

- Binding an ID to an address. It misses twins under one name, and needs a second rule for moves.
- Remembering the latest life, with no order. Of twins that start together, each peer may hear a different one last.
- Waiting until both other voters have answered the newcomer. A member of a pair could then not restart.
- Stopping a replica that is outbid. A rolled-back disk is outbid by its own dead future.
- Recovering anew when a *survey* shows a later number. A twin to which no message is routed keeps surveying, and would depose the other each time.

**What is left.** `open_l8_…` in `twins.rs` shows the first. The others follow from the design.

- A log with one copy has no peer to tell twins apart. No fix is possible: a clone that cannot reach its original sees just what a moved node sees, and that must go on. `trust-disk` waives the peers' word.
- A log that is founded while both twins run needs no survey. It can fork if its other two founders are cut apart from its first moment, each with a twin.
- A twin is an old disk to whoever recovers from it. With another disk rolled back too, that is one more than the fault model has.
- Followers store what a leader passes on a few milliseconds after they act on it. With five copies, two could lose power within that time, and recover without that leader.
