# N960: one bridge's press could hide two of another bridge

State: fixed. Found by a model that read the fix of [N910](N910-two-bridges-hide-a-timeless-sos.md), before any release had it.

**Steps.** A vehicle that has never told a time presses at 100 and 104 s. Two MQTT bridges give it different IDs. One has a clock that is 2 s fast, passes on the first press, and dies. Only one page came.

**Cause.** The fast bridge's 102 s is alike both of the other's times. N910's fix forgets such a time only if the bridges agree on an ID.

**Fix.** The ledger keeps the earlier of the two times of a press. Each bridge's next press is at least 4 s after that.
The price is a second page in two narrow cases: a third bridge is later still, or the first row is stored again between two copies of a later press.

**Test.** `one_bridges_press_hides_no_second_one_*` in `triage/tests/corpus/alarms.rs` tries every order of the copies. It was seen to fail first.
A first fix moved any later time, and this test caught it paging twice.

**Later.** Bridges [no longer make up times](../repeated-alarms.md#in-doubt-a-person-is-told), so this fix and its unit tests are gone. `a_time_that_a_bridge_made_up_*` takes their place.
