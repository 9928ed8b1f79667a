# F445: a change of coordinator loses a meeting whose last arrivals become members just then

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F445-bystanders-join-during-a-failover.py`.

**How it showed.** At 20 places five trucks met, four more came a minute later, and all parted after 5 to 6 minutes. After one kill of the coordinator, 2 of the groups were never raised.

**Cause.** A successor did not know how many had stood with a group. So it could not tell company that had joined from company that had left, and made the group wait 3 minutes.

**Fix.** That number is handed over, for the 2,000 youngest groups outside usual places (`Waits::company`).

**Test.** `a_successor_raises_a_meeting_once_its_latecomers_are_members`, in `dispatch/src/triage/tests.rs`. Without the fix the alert comes 18 slices late.

**Cost.** A handover has up to 2,000 more entries.

**Limit.** Such a group is still lost if its latecomers join and all part while there is no coordinator, within 3 minutes.
