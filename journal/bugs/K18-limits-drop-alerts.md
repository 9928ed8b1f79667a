# K18: limits drop alerts in silence

State: partly fixed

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

**Still open.** A group that ends while it waits is never raised. On a large fleet's first day that loses an unwatched meeting of under
about six minutes, or 18 if a member was there long before. `a_meeting_that_ends_while_it_waits_is_raised` shows it, and is expected to fail.
Raising without the wait was tried, and made 239 false alerts in 20 minutes. Raising such groups when they end should make as many, since
ending soon is just what a yard's groups do. Whether all left together or only one did might tell them apart. That was not tried.
