# N452: a leader that has missed a revocation never stores it

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A token was revoked while the store was down and the coordinator was paused. That node led again, and the store came back. A restore on new machines took the token.

**Cause.** The leader copied only its own disk's entries to the store.

**Fix.** Once in each term, the leader copies the orders on the disks of most holders to the store. Its own disk still gets the entry only at its next start, which is enough, since a restore asks a majority.

**Test.** `a_leader_stores_a_revocation_that_it_has_missed` in `crates/node/tests/simulation/compaction/journals.rs`, seen to fail.

**Cost.** One more listing of the store for each new leader of the control log.
