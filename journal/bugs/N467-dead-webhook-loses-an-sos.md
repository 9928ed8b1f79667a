# N467: a webhook that was down misses an SOS which its live twin got

State: fixed. See [alarm-lane](../alarm-lane.md).

**Found by** an independent tester (a model). Release 0.6.0 has the case with the mute, and passes the other.

**How it showed.** Two endpoints filtered by the zone `port`, and one was down for some seconds. Between two closes, one truck pressed SOS in the port and again outside it. Another pressed in the port and was then muted. The live endpoint got both, and the other neither.

**Cause.** Presses are judged one by one only for an endpoint that is up to date (`Runner::foretell`). One that is behind gets the slice's single assessment, with the last press's place and the mutes at the close.

**Fix.** None has been built. The ledger would have to keep each press's place and time, which changes a stored format.

**Test.** `tests/known-bugs/cluster/fixed/N467-*.py`.
