# F27: five vehicles that meet in a field are a gathering, and eight to fifteen are nothing

State: fixed

**Found by** an independent tester (a model), playing a customer. In its script `customer/gathering-of-eight.py`, vehicles
reach a lonely spot 20 s apart. No meeting of eight or more was raised.

**Cause.** The group is born when the first five have had their three minutes. The latecomers stand beside it and are no
members yet, so triage counted them as a jam. That verdict was the only one that the group ever got.

**Fix.** A group in company is judged again every minute and at each of its events: see [judging standing groups again](../standing-groups.md).
If it is then alone and no smaller than its company was, the company has joined it, and it is raised at once. The same
mistake hid five trucks that stay behind when a jam clears. Those are now raised after `duration_ms` alone.

**Tests**, in `dispatch/src/triage/tests.rs`: `a_meeting_is_raised_once_its_latecomers_are_members_but_a_queue_is_not` and
`a_group_that_stays_when_its_jam_has_cleared_is_raised_and_one_that_follows_is_not`. Both fail on the old triage.

**Cost.** The alert waits until fewer than three latecomers lack their three minutes. Counting members and bystanders together
against 15 would be sooner, but would raise the head of every growing queue. That was not tried.
