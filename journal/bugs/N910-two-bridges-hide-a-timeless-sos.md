# N910: two MQTT bridges hid a further SOS that had no time

State: fixed. Found by an independent tester (a model), before any release had it.

**Steps.** A vehicle presses at 0, 4.3 and 5.1 s, without a time. One of two bridges gets the first press 1.5 s late. Only two pages came. A bridge whose clock is 2 or 3 s off does the same to presses 4 s apart.

**Cause.** One bridge gave a press [the second name](../repeated-alarms.md#a-press-without-a-time) that the other had given to the press before. The ledger took it for a copy, and noted its delivery ID. So it dropped the other bridge's copy too.

**Fix.** A row that is a copy only by its time leaves no ID. If bridges agree on an ID and differ on its time, the ledger forgets their recent times.
The price is a second page if such a row is stored again over 4 s later, and its bridge's ID differs from the other's.

It left [N960](N960-one-press-hides-two-of-another-bridge.md), where the bridges agree on no ID.

**Tests.** `a_press_counts_though_one_bridge_*` in `triage/tests/corpus/alarms.rs`, and [a script](../../tests/known-bugs/bridge/fixed/N910-two-bridges-hide-a-timeless-sos.py).

**Later.** Bridges [no longer make up times](../repeated-alarms.md#in-doubt-a-person-is-told), so this fix and its unit tests are gone. `a_time_that_a_bridge_made_up_*` takes their place.
