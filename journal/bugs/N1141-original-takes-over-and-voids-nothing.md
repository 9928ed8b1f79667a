# N1141: an original that takes its place back tells its webhooks nothing

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A restore took over, and then the original did. The receiver kept the restore's SOS for good, and had closed the original's.

**Cause.** `Descent` left out all takeovers. The webhooks' tasks also read it only at their start.

**Fix.** A takeover begins a timeline, unless it ends a drill. The cluster does not know where its rival parted from it, so the notice voids from slice 0, and all that is open is sent again. The tasks start anew when the descent changes, and enter no slice before they have seen that it has not (`dispatch/src/webhooks/timeline.rs`).

**Tests.** `an_original_that_takes_its_place_back_voids_its_rivals_alerts_and_restates_its_own`, in `dispatch/src/reset_tests.rs`, and `service/src/descent.rs`.

**Cost.** The coordinator reads the descent once a second, and once a slice. After such a takeover a receiver closes and reopens every alert.

**Limits.** Without an object store a cluster cannot see a rival, so the original's takeover begins no epoch. And a restore's notice goes by its own backup: if a restore of an older backup had taken over before, what that raised between the two backups stays open.
