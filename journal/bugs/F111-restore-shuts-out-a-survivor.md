# F111: a restore that did without a holder refuses it for good

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script
`tools/restore_trust_disk_shuts_out_peer.py`.

**How it showed.** One machine was gone, and a second was rebooting when the third got `trust-disk`. The second was then told that
it "was not restored with this node", and there was no majority.

**Cause.** A node that has passed the check vouches only for the folders that it saw, so that one left over from an earlier
restore cannot pass for part of a new one.

**Fix.** It also notes which holders were silent. When one of those shows an unused folder of the same backup, it vouches for it,
once. It first asks all holders again, and refuses if any other has a folder that it has not seen, since that is a new restore
which left this node out.

**Test.** `simulation/timelines.rs`: `a_holder_that_a_restore_did_without_can_still_join_it`.

**Cost.** None.
