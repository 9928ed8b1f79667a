# F242: a failover loses a gathering whose company has left

State: fixed

**Found by** an independent tester (a model), with the script `dispatch3/failover-loses-a-gathering-whose-company-left.py`. It was a regression from the fix of [F216](F216-failover-raises-queues.md), and was never released.

**How it showed.** Five vans met beside four parked vehicles, which left. The vans stayed alone for four to five minutes, and parted. With one kill of the coordinator near the end of their wait, none of three such groups was ever raised.

**Cause.** The handover knew two kinds of standing group: those that had never been excused, and the rest. One that had been excused and had since been found alone was among the rest. So a successor began its wait again, and dropped it if it ended in that time.

**Fix.** The handover lists such groups, each with the slice in which its wait is over, and a successor goes on with that wait. If the group ends unraised and has not been excused again, it is judged as an ended group, provided that its members were still together in that slice. The slices for which a group lingers do not count, or a queue that follows its jam would be raised.

**Test.** `a_successor_goes_on_with_the_wait_of_a_group_whose_company_has_left`, in `triage/tests.rs`. The successor comes during the wait, after the members have parted, and after the group's end.

**Cost.** About 25 bytes for each such group, in the record that is written after every slice. Up to 2,000 are listed, and the others begin their wait again. So does a group whose company leaves after the predecessor's last look at it, since the stored groups do not show single bystanders.
