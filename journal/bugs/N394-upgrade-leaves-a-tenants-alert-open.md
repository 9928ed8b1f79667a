# N394: a tenant's alert is never closed if its truck left the convoy before the upgrade

State: open

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it showed.** On 0.6.0 a tenant's truck left a convoy of strangers. After the upgrade the convoy ended. The tenant's webhook had `alert.raised`, and never `alert.closed`.
It had been told of the departure, by `group.changed`.

**Cause.** The close is sent in the slice of the departure, and 0.6.0 sent none. Triage recalls such departures at the upgrade, but only so that a return is no new start.

**Fix.** None has been built. A tenant's close is dealt to the members of the slice before, among which its truck no longer is. To send it later, a slice's stored `Visit`
must name the vehicles that have gone, which is a new format, and triage must know whether the alert was open when they left, which 0.6.0 did not record.

**Test.** None. Its script needed release 0.6.0, and was deleted.
