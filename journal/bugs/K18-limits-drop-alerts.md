# K18: limits drop alerts in silence

State: fixed

**Found by** reading the manual's own limits. An independent tester (a model) saw it happen to silences.

**Cause.** Three guards against floods each threw their excess away. Two of them also marked the places as depots for 30 days.

| guard | before | now |
|---|---|---|
| over 20 watched vehicles go silent, and outnumber the rest | none was raised | they get five more minutes to report, and the rest are raised at 100 a slice. The record for a successor reaches back to their last fixes |
| over 500 new standing groups in a slice | the rest were depots | they wait their turn |
| a first day that finds over 20 unknown places in ten minutes | every unwatched group was a depot | it must stay alone for 3 or 15 more minutes |

A fourth was found on the way: if the archive did not answer in 8 s, the members counted as never having come, and the place as a depot.
Such a group now waits. See [judging standing groups again](../standing-groups.md) for the design, and for what was tried to keep yards quiet.

**Tests**, which all fail on the old code: `many_silences_at_once_are_all_raised_in_the_end_even_by_a_successor` and
`a_short_failure_of_the_feed_raises_only_the_vehicle_that_stays_silent` in `silence.rs`;
`limits_delay_a_first_days_gatherings_and_a_successor_loses_none` and `an_archive_that_cannot_be_read_delays_a_gathering_and_raises_no_depot`.
The first replaces an assertion that 100 silences raise nothing. On a real node, 30 watched trucks that fell silent within two slices
raised 9 alerts in 0.4.0, and now raise 30.

**Cost.** A feed that is down for over seven minutes raises every watched vehicle that was moving. A large fleet's first day has
false gatherings in yards, where it had no gatherings at all.

## Groups that end before their verdict

That first fix could only raise a group that still existed. So a meeting was lost if it ended while it waited, which on a large fleet's
first day meant one of under six minutes, or 18 if a member had long been there. So was one that came and went between two of triage's looks, as in a failover.

**Fix.** `triage/bygone.rs` follows the ends in the feed. A group that is owed a verdict is judged from what is stored: the groups around it
at its birth, or through its last `duration_ms`, and its members' approach. One that was waiting sits out its wait. It is then a depot if its place has
become usual, or if more outsiders stand there than before, which is the old rule about members that come and go. One record hands a successor the first 2,000
groups that wait, and the earliest birth and end of all others that are unjudged, so that limit discards nothing. The two slices alone were tried first. A successor then
judged again whatever had ended during the longest wait, without its bystanders or its wait: one restart of a fleet of 5,000 added 12 alerts to 25.

The assessment is dated at the group's end, so that a search or a new board finds it where it looks for any other. It also carries the members and the slice in
which it was made, for the boards and webhooks that have passed that end. Dating it at the verdict was considered and dropped: an hour that is rebuilt has let the group go by then.

**Tests.** `a_meeting_that_ends_while_it_waits_is_raised`, which was the expected failure, and the two after it in `triage/tests.rs`;
`a_gathering_that_ended_without_a_coordinator_is_sent_once_with_its_end` in `api/tests/http/catching_up.rs`.

**Cost.** More yards are raised on a first day; [the table](../standing-groups.md) has the count. Single vehicles around a group that triage never saw
cannot be looked up afterwards, so a short queue may be raised after a failover. For the same reason, a group that was last seen in a jam, and ends before the next look, is not.
Nothing is raised this way before cluster version 2.

**Tried and failed.** The first version had two regressions, [F210](F210-late-end-out-of-order.md) and [F216](F216-failover-raises-queues.md). Raising without the wait made 239 false alerts in 20 minutes.
