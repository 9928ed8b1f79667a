# F132: a convoy that has parked in a muted zone can leave it unnoticed

State: fixed

**Found by** an independent tester (a model), on the fixes to dispatch: the script `parked-convoy-leaves-muted-zone.py`. 0.4.0 has it too.

**How it showed.** Two convoys parked in a muted depot. One then drove 1 km in 70 s, and the other crept off. Both stayed in Muted,
at their old place, and no webhook heard of them.

**Cause.** Neither move makes a standing group a convoy again, so there was no event. The board did not look up a parked convoy, and
triage's patrol leaves out open alerts. So its place, and the ruling with it, stayed in the zone.

**Fix.** The board looks up every standing group that is an alert. The ruling follows that place, and releases the held event. A muted
standing group is placed by up to nine members, since one that drives off alone stays a member for a while. Standing groups whose alerts
have lapsed are looked up last, so that full depots cannot use up the limit.

**Test.** `a_convoy_that_has_parked_in_a_muted_depot_alerts_when_it_creeps_out`, in `dispatch/src/board/tests/mod.rs`.

**Cost.** More look-ups after each slice, within the same limit of 6,000 vehicles. If most of a parked convoy's reporting members leave the
zone before the group ends, even by different roads, it comes to New.
